# answers-3, history-2: similar items were incomplete without the flag

**Found by** independent model-run tests of the responses (answers-3) and of clients' histories (history-2).

**Symptom.** With a full live state, new items had no similar items and `pool_degraded: false`, while recommendations had the flag.

**Cause.** The ranking kernel, the similar-items route and the status each combined their own subset of the causes.

**Fix.** All three call `lacks_records` in retrieval/completeness.py. Similar users don't, because they depend only on the graph and on deletions, which are never dropped.

**Cost.** One more kernel call per similar-items request.

**Test.** `test_every_read_of_items_reports_dropped_events` in tests/server/test_request_process_faults.py fails with the fix reverted.

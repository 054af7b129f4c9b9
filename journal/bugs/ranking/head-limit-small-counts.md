# answers-16: head_limit had no effect at small counts

**Found by** an independent model-run test of the responses (answers-16).

**Symptom.** With `head_limit = 0.1` and `count=20`, all 20 items were head items.

**Cause.** The quota was a share of 200 results, so that a response is a prefix of a longer one. Each tier also had a quota of its own.

**Fix.** A head item waits in a queue until the quota of its rank admits it, or no tier has another item (retrieval/scoring/head_limit.py).
`max_per_value` counts an item when it leaves the queue. Tuning's limit is the new key `soft_head_limit`, which stays a share of 200. A manifest
without that key is from an earlier release, and its `head_limit` is read as the soft one. It doesn't say who set the value, so a build
tunes again if the configured limit differs.

**First attempt.** One key served both purposes. Tuning chooses by recall@200, so its limit [lowered recall@20](../../measurements/ranking/recall-after-response-fixes.md)
under default settings. That attempt also reordered only the first 200 results, which left removal1-4.

**Cost.** A request with a `head_limit` may pass over up to 8,192 head items. One more key in `[ranking]` and in the manifest.

**Test.** `test_head_limit_holds_for_every_count` in tests/retrieval/test_request_rules.py, and tests/retrieval/test_head_limit.py. The reference has
both rules. `test_surplus_head_items_rank_below_other_candidates` is that of 0.5.0, with the soft key.

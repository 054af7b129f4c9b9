# answers-5: an item of exclude_items was returned

**Found by** an independent model-run test of the responses (answers-5).

**Symptom.** In up to 114 of 20,000 responses, an excluded item appeared whose first event arrived during the request.

**Cause.** Planning found no key for the ID. The writer then added the key and a pool entry before the ranking.

**Fix.** After ranking, the request looks its unresolved IDs up again, and is ranked again if one has got a key.

**Cost.** A second lookup per unknown listed ID.

**Test.** `test_item_stays_excluded_if_its_first_event_is_applied_during_the_request` in tests/retrieval/test_request_rules.py.

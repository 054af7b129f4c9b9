# answers-4: broad exclusions gave short responses

**Found by** an independent model-run test of the responses (answers-4).

**Symptom.** With the 30,000 most popular items out of stock, `exclude_filter` returned 50 of 200 items, although 10,000 matched.

**Cause.** The fill read only a cached copy of 27,104 popular items, whose length allowed for seen and listed items, but not for filters.

**Fix.** Without `filter`, the fill continues in the version's popular list, up to the scan limit of 131,040 items that `filter` has.

**Cost.** A request that stays short reads about five times as many items. That is why it doesn't read all 1M: a `max_per_value` with few values is
always short.

**Test.** `test_broad_exclusions_do_not_shorten_a_response` in tests/retrieval/test_request_rules.py.

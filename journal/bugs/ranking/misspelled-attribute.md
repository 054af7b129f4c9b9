# lead-g: a misspelled attribute restricted nothing

**Found by** a model-run review of the known issues (lead-g), by reading. The test below reproduced it.

**Symptom.** `exclude_filter` or `max_per_value` with `In-Stock` instead of `in_stock` had no effect, and no message.

**Cause.** An unknown name is valid, because the first item may get it later. Only upserts refused near-duplicates.

**Fix.** The routing kernel notes an unknown name. Python then refuses the request with 400 if that name differs from a known one only in case or
separators.

**Cost.** One more lookup per term. A batch with an unknown name leaves the direct path.

**Test.** `test_misspelled_attribute_is_refused` in tests/retrieval/test_request_rules.py, and
`test_only_the_request_with_a_misspelled_attribute_is_refused` in tests/api/test_items.py.

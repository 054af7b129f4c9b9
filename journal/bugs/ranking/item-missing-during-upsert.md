# answers-15: a matching item was missing during an upsert

**Found by** an independent model-run test of the responses (answers-15).

**Symptom.** Up to 61 of 70,000 responses lacked an item that matched a filter on two attributes both before and after its upsert.

**Cause.** To never see parts of two states, a filter with several clauses omitted the item that the writer was changing.

**Fix.** The writer keeps that item's previous cells, and such a filter matches against those. Omitting the item only for the named attributes would
still have lost one that changes between two listed values.

**Cost.** Three more stores per changed cell.

**Test.** `test_item_that_matches_before_and_after_an_upsert_is_never_missing` in tests/retrieval/test_request_rules.py.

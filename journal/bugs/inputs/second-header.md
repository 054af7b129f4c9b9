# A second header in another spelling became an event

Found by an independent model-run test of the clients and connectors (connectors1-9).

**Symptom.** After `ITEM_ID,USER_ID` in a concatenated file, users and items were swapped.

**Cause.** Repeated headers were compared by bytes, but columns match without case and punctuation.

**Fix.** They are compared as column names are.

**Cost.** One lowercase copy of an ID column per chunk.

**Test.** tests/events/test_exact_events.py: `test_second_header_is_found_in_another_spelling`.

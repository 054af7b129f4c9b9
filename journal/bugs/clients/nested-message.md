# One deeply nested message ended the consumer

Found by an independent model-run test of the clients and connectors (clients-10).

**Symptom.** `RecursionError` at every start, and 500 from `POST /v1/items`.

**Cause.** Error messages called `repr` on the value.

**Fix.** They use `reprlib`, and a named column may be nested in at most 32 lists.

**Cost.** None.

**Test.** tests/events/test_messages.py: `test_message_of_any_depth_is_only_invalid`.

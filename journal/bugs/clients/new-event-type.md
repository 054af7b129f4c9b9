# The consumer skipped messages of a new event type

Found by an independent model-run test of the clients and connectors (clients-9).

**Symptom.** 1,000 of 1,000 valid messages were committed unsaved.

**Cause.** It used types that were cached for 60 s, and a failed refresh extended the cache.

**Fix.** The types are read again before any message or row is skipped for its type, and the expiry is set after the read.

**Cost.** One status request per batch that has an unknown type.

**Test.** tests/kafka: `test_message_of_a_new_event_type_is_saved`, and tests/api/test_client_liveness.py:
`test_new_event_type_is_not_skipped`.

# A failed import claimed that earlier events were saved

Found by an independent model-run test of the clients and connectors (clients-16).

**Symptom.** 31,931 events before the invalid line were missing.

**Cause.** Its chunk is dropped, and running uploads are cancelled.

**Fix.** The message gives the acknowledged count, and says to repeat the whole import.

**Cost.** None.

**Test.** tests/api/test_client_liveness.py: `test_failed_import_claims_only_the_acknowledged_rows`.
tests/api/test_failed_import.py compares the count of the real command with the events that a server received.

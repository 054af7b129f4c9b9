# A child forked during the first write blocked

Found by an independent model-run test of the clients and connectors (clients-17).

**Symptom.** A hang, or `AttributeError`.

**Cause.** It inherited a partial import of PyArrow, with its locks.

**Fix.** A fork waits for that import.

**Cost.** One fork can wait for the import's duration.

**Test.** tests/api/test_client_liveness.py: `test_client_works_in_any_state_of_the_process`.

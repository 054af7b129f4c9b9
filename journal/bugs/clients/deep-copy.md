# `copy.deepcopy` failed for a client

Found by a model-run review of the clients (connectors5-7).

**Symptom.** Copying an object that held a new client raised `TypeError`. It worked in 0.5.0.

**Cause.** The highest version and the failed write IDs are in shared memory, which can't be copied.

**Fix.** A deep copy of a client is that client.

**Cost.** Closing either closes the connections of both. Later calls open new ones.

**Test.** tests/api/test_client_liveness.py: `test_deep_copies_of_clients_work`.

# Two quick key changes kept a revoked key

Found by an independent model-run test of the operator's tools (tools3-1).

**Symptom.** Under `up`, with slow fsync calls and under 30 ms between two reloads, the revoked key got 200 and the new one 401, also after
another SIGHUP (2 of 209 attempts).

**Cause.** `up` and the server both wrote the generated file and its source record. The server's outdated file then counted as an edit.

**Fix.** The writers take a lock. The server writes only if the record is outdated, and in a thread.

**Cost.** A server that is paused within that write delays the other servers' reloads.

**Test.** tests/cli/test_up_restarts.py.

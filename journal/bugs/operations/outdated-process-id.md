# Without stderr, `up` kept an old process ID in `cluster.json`

**Found by.** An independent model-run test of the operator's tools (tools2-7).

**Symptom.** After the pipe of `up` had closed, a restarted worker was listed with its previous ID.

**Cause.** The message about the restart raised an error before the file was marked as outdated.

**Fix.** A failed message is ignored. A node that can't start no longer delays the other nodes' restarts either.

**Cost.** None.

**Test.** tests/cli/test_up_restarts.py.

# Two concurrent saves left a model that could not be loaded

Found by an independent model-run test of the clients and connectors (connectors2-10).

**Symptom.** Two processes saved models with different hides to one directory. After 14 of 100 rounds, `load` raised
FileNotFoundError.

**Cause.** One call deleted the previous model's files, which the other call's manifest then named.

**Fix.** `save` locks the directory with `flock`. That doesn't order saves from different machines, or on a file system without
locks.

**Cost.** Saves to one directory take turns.

**Test.** tests/api/test_recommender_processes.py: `test_concurrent_saves_leave_a_complete_model`.

# Four tests depended on other processes, or on the time since their collection

Found by a model-run review of the tests. None is known to have failed in CI.

**Symptom.** With a zombie child of the pytest process, tests/cluster/test_full_disk.py failed with `ZombieProcess`. With the clock
75 minutes behind during collection, tests/controller/test_history.py did not find "median age 3.0 days" in the status.

**Cause.** The first read the command line of every child, also of earlier tests. The second dated its events at import.
By their code, test_status_command.py and test_up.py fail like the first if a server's kernel compiler exits while they list processes.

**Fix.** These lists skip exited processes, and a fixture dates the events. No assertion has changed.

**Cost.** None for the product.

**Test.** Both tests pass under the conditions that failed them.

**Wrong guesses.** We found no race in test_removal_builds.py or test_damaged_members.py. The retention test also passes with a cold kernel cache.
[The fix of the task memory test](flaky-task-memory-test.md) holds: it left 122,059 free slots in each of three trials.

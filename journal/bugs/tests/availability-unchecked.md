# weakened-14: an outage passed the checker

**Found by** an independent model-run audit of the tests at 304adf9: a synthetic history with 48 minutes of only failures passed.

**Fix.** `availability` requires every read, write and readiness probe to succeed outside [the periods of faults](unbounded-degradation.md).
`failover` requires each call of the library to succeed within 10 s while one storage node, or one server with a replica, is faulty. That also bounds
the ingest gap. `node_exits` fails if a node exits without a fault of its role. tests/controller/test_lifecycle.py still covers rolling restarts.

**Test.** tests/faults/test_checks.py: `test_only_a_recent_fault_excuses_a_flag_or_failure`, `test_library_must_fail_over`, `test_node_must_not_exit_without_a_fault`.

# weakened-10: `pool_degraded` excused six checks without a bound

**Found by** an independent model-run audit of the tests at 304adf9: a synthetic history with 48 minutes of flagged, wrong responses passed.

**Fix.** `degradation` allows the flag only from the start of a storage node's or server's fault until 3 s after all servers report
health, and at most 60 s after the fault's removal. Faults of workers and controllers excuse nothing. Sequential schedules
now leave 8 s after each recovery. Before, one fault followed the other at once, so the check would have had no case.

**Busy machines.** A starved server sets the flag rightly. So the scenarios in CI accept episodes under 3 s, if they have at most a tenth
of the fault-free responses. Campaigns accept none unless `--max-stall-seconds` is set.

**Test.** tests/faults/test_checks.py: `test_only_a_recent_fault_excuses_a_flag_or_failure`, `test_only_short_and_rare_stalls_are_excused`.

## The flag around a retraction and a forced rollback

An independent model-run test of the core saw it on all servers for about 7 s, on 0.5.0's code, and suspected the resumed standby.
Its history refutes that: the flag began 3 s before the rollback was requested, was on 165 of 391 responses of the version before it, and on
none of the rollback's version. The status showed a real lag of 1.0 to 1.6 s, while two versions replayed and a build ran on an overloaded machine.
We did not find out which step took that time.

With retractions and forced rollbacks in the workload, one run had two episodes without a fault, of 0.1 and 0.5 s. Both coincided with
`rebuilding the live state, because replicas differ` in the rollback's version. The likely cause is that replicas put a version on standby
at different offsets, so only one has applied events that are then retracted. The flag is right then, and the replay that follows ends it. Nothing was changed.

A later campaign with retractions, forced rollbacks and six faults of workers and controllers did not reproduce the 7 s either. It failed with 22 flags among 31,977 reads,
in two episodes of at most 0.2 s, without a rebuild and on a busy machine.

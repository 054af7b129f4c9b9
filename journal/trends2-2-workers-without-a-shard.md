# Builds use workers that reach no server of a shard

**Found by** a model's review of the fix of core2-2 (trends2-2). It is open.

**Symptom.** In process, two such workers are both selected, so they can hold all copies of a file that the shard needs. No cluster was run.

**Cause.** `BuildScheduler.wait_for_workers` passes all servers as one set, and a worker is left out only if it reaches none.

**Fix.** None was tried. The selection needs one set per shard.

**Test.** tests/controller/test_workers_without_a_shard.py, an expected failure.

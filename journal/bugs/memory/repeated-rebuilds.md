# One rebuild of the live state caused the next

Found by a model-run test under a memory limit (memory2-2).

**Symptom.** `pool_degraded` recurred for 29 s, with 20 rebuilds.

**Cause.** A rebuild's new streams have a backlog and had the shortest timeout. So they changed replicas, found that these
differ, and rebuilt again. Replicas probably differ in the inferred clusters of read events, which depend on the time of the
load.

**Fix.** A stream that receives a backlog has the longest timeout.

**Cost.** If its replica pauses then, the failover takes up to 5.6 s.

**Test.** tests/server/test_large_activity_frames.py. The `small_memory` campaign passed once with it. No 30-minute run has
it yet.

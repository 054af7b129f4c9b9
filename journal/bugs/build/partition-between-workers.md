# A partition between two workers failed every build

Found by an independent model-run test of network partitions (core1-4).

**Symptom.** No version within 720 s, although either worker could build alone in 5 s.

**Cause.** Every worker with a heartbeat got tasks, and each restart used the same workers.

**Fix.** After a failed read of a build file, the next attempt has every worker probe every other. The worker with the most broken
links is left out until none remain. Those count as unresponsive, and the status names them. Each build probes again while any is left
out.

**Cost.** The first attempt still fails, also under each new leader. During a partition, each build starts up to 15 s later. Healthy
builds make no probe.

**Test.** tests/build/test_worker_partitions.py, with two real Dask workers.

**Rejected.** Probing before every build: a busy worker that misses the timeout would be left out, with its aggregates.

**Refuted: that a one-directional partition stops builds.** In a cluster with one network namespace per node, some workers' connections
to others were dropped silently, while those in the other direction worked. Each case ran once, with 60,000 events:

| Workers | Blocked | Published after |
| --- | --- | --- |
| 2 | 0 to 1 | 8 s |
| 4 | 0 to all; all to 0; or 0 and 1 to 2 and 3 | 10 s each |
| 4 | 0 to 1 and 2, 1 to 2 and 3, 2 to 3, and 3 to 0 | 83 s |

A failed read would start the probe, which treats a link as broken if either direction is.

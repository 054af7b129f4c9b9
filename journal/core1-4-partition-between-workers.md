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

# memory6-3: one failed attempt and a slow retry rejected a version

Found by a model-run review of the version switch (memory6-3).

**Symptom.** A shard's only server failed once, and its next attempt took over 20 s. The build failed with the first attempt's error.

**Cause.** An error is reported until an attempt succeeds, and the controller rejected a version whose shard had only errors for 20 s.

**Fix.** Each server of the shard must also have failed again, at least 20 s after its first failure.

**Rejected.** Clearing the error during a slow attempt. The switch, and the choice of a replica to unload, rely on it.

**Cost.** A rejection comes up to 4 s and one attempt later. A retry that hangs has the hour of a first attempt. A server's report in etcd has one more optional field, in the same format version.

**Test.** tests/controller/test_slow_retry.py.

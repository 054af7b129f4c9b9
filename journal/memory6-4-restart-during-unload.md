# memory6-4: a restart during another replica's unload stops the shard

Found by a model-run review of the servers' memory rules (memory6-4).

**Symptom.** One of two replicas had unloaded the current version to load the next. After SIGTERM to the other, reads got 503 for 6.5 s.

**Cause.** No other server has the shard's version, and the procedure for a rolling restart checked only the server that it had just restarted.

**Open.** The procedure now checks all servers first, but an unload can begin after that check. The leaving server would have to keep serving for a whole load,
which can outlast any supervisor's timeout for stopping it, so no such wait was written.

**Test.** `test_shard_has_a_ready_replica_after_the_other_one_leaves` is an expected failure.

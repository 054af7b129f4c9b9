# memory6-4: a restart during another replica's unload stops the shard

Found by a model-run review of the servers' memory rules (memory6-4).

**Symptom.** One of two replicas had unloaded the current version to load the next. After SIGTERM to the other, reads got 503 for 6.5 s.

**Cause.** No other server has the shard's version, and the procedure for a rolling restart checked only the server that it had just restarted.

**Fix.** The procedure checks all servers first, but an unload can begin after that check. A server fails `/readyz` 5 s before it unloads its version.
If its shard has no other ready replica in that time, it now serves the version again, and unloads it once a replica is back.
With two shards and SIGTERM 2 s into that time, 631 of 13,277 reads failed before, and none of 10,696 after.

**Cost.** The next version waits for the restart. If the replica stays away for over 20 s, that version is rejected, as for any shard's only server
([weakened-1](large-graph-blocks-later-graphs.md)).

**Open.** A SIGTERM after those 5 s still stops the shard, and so does one while the other replica loads a version that is already current. The leaving server would have to
keep serving for a whole load, but a node exits within 10 s of the signal, and supervisors kill it soon after. So no such wait was written.

**Test.** `test_unload_is_cancelled_if_the_other_replica_leaves_within_its_delay`. `test_shard_has_a_ready_replica_after_the_other_one_leaves` is an expected failure.

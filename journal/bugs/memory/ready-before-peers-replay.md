# memory6-1: a version was ready without a shard whose replay had not started

Found by a model-run review of the servers' readiness (memory6-1).

**Symptom.** In process, a server counted a peer as unreachable, and so as ready, although the peer had mapped the version. On a real cluster with 3M live events in one shard,
12 switches had no degraded response, so this was not seen there.

**Wrong guess.** That such responses, or those of a server without a shard's addresses, could lack `pool_degraded`. The flag follows the streams' offsets, not readiness.

**Cause.** A server answered subscriptions with 404 until its own replay began, which can be 0.5 s after that of its peers.

**Fix.** It accepts them before it reports the version as mapped. They wait for its replay.

**Cost.** None measured. The version could not be published before that replay anyway.

**Test.** `test_peer_that_has_not_started_its_replay_is_reachable`.

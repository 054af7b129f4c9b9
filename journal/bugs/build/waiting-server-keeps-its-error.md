# A transient load error and a slow shard rejected a version

Found by an independent model-run test of the fix of campaign-1 (graphs4-3). Release 0.5.0 doesn't have it.

**Symptom.** A server's disk failed briefly, and another shard's load stalled for 30 s. The build failed with `no server can load shard=0`,
although that server had since mapped its shard.

**Cause.** A load error stays until the version is ready, and 20 s of errors reject it. A server now
[waits for the other shards](../live/degraded-after-publication.md) before its replay, and that wait counted.

**Fix.** A server that waits clears its error. The wait doesn't count toward its warning of a slow load either.

**Cost.** After such a wait, the 20 s start again at the next error.

**Test.** `test_wait_for_a_slow_shard_does_not_prolong_an_earlier_load_error` in tests/controller/test_replay_start.py.

# limits1-1: a refused replay ended a rollback

**Found by** an independent model-run test of the servers' memory rules (limits1-1). 0.5.0 requested no replays.

**Symptom.** After a rollback, a server dropped events in a shortage of memory. With 230 MiB available, it requested a replay and then
refused it. The controller started a build for a lost shard, which skips the quality gate and replaces the rollback.
That happened in 2 of 2 runs in which the memory stayed low for 50 s, and not in one with 20 s.

**Cause.** Any failed load of the current graph counted as a lost shard, although the current version was served completely.

**Fix.** No shard is lost while the current version has a ready server for each. After a refused replay, a server that has dropped
events requests an ordinary build, which passes the gate and keeps a rollback. It alternates between the two requests.

**Cost.** None is known.

**Tests.** tests/controller/test_refused_replay.py, and `test_refused_replay_is_followed_by_a_build_request_and_another_replay` in
tests/server/test_live_memory.py. Both fail without the fix.

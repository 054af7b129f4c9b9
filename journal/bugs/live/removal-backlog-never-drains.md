# backlog-1: the removal backlog could outlast a bulk deletion

Found by a model-run review of [the backlog](../../decisions/live/user-removal.md#bulk-deletions).

**Symptom.** With two small frames per applied step, a backlog grew for as long as users were deleted, which keeps `pool_degraded` set.
Only a test of the writer showed that. On a real cluster of four shards under steady deletions and returning users, the flag
ended within 1.5 s with and without the fix.

**Cause.** While the backlog was not empty, each frame with a removal or a returning user added its own step, however short. The write lock is fair,
so each shard's stream could add a step while one was applied.

**Fix.** Deferred rows fill the last step first. Their times are shifted by their frame's clock difference beforehand.

**Cost.** A copy of up to 640 KB per such frame.

**Test.** `test_backlog_drains_while_several_frames_arrive_per_step` in tests/server/test_bulk_removal.py.

# Large frames of activities were resent until the servers lagged

**Found by** the fault campaign `small_memory` (weakened-12).

**Symptom.** After a flood of new item IDs and a restart of all servers, the flag lasted 73 s, and writes timed out. A rollback's version took 30 s to load,
which is the timeout of a load that never catches up.

**Cause.** A profile of a repeated run showed two servers' event loops 85% busy, mostly encoding and sending frames.

- A frame had up to 100,000 activities, each with three IDs of 250 bytes: over 75 MB.
- A late stream left its replica after 0.35 s, so the next one encoded the frame again. That timeout doubles, but each received frame reset it.
- Replicas that have dropped events differ. So each change also caused a rebuild, which fetched all frames again.

**Fix.** A frame ends with the offset at which it has about 10 MiB of IDs, by their mean size. The timeout is reset only when the stream is current. A stream from a
replica that has dropped events has the longest timeout, 5.6 s.

**Cost.** If that replica is paused, its shard's activities and removals stop for up to 5.6 s. Responses have the flag then anyway.

**Test.** tests/server/test_large_activity_frames.py, of which three cases fail with the fix reverted.
With the first run's two faults, the flag lasted 45 s before the fix (load 150) and 32 s after it (load 20), and both runs passed. So the gain is not separated from the machine's share.
The senders were still 60% busy: see [memory2-2](../../decisions/memory/server-memory.md#a-run-under-a-memory-limit). One more run before the fix failed, while a profiler was pausing its servers.

## The campaign's other failures

`pool` and `broadcast` were wrong for this configuration. The flood's histories raise the established degree, so a new user weighs 1/64, as designed, and its
item scored below the checker's threshold. The configuration now has the `pool_weight` of `archive`. The threshold, and the scores of items outside the queues, are unchanged.

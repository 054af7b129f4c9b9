# history-9, journal-20, weakened-3: deleted users' items and counts stayed after a failover

**Found by** an independent model-run test of the core under faults (history-9), and model-run reviews of this journal and of the caveats
(journal-20, weakened-3).

**Symptom.** After a stream failed over to a lagging replica, the deleted users' items stayed in U2U2I and in similar items, and their events in the
trending counts, without a flag. The manual admitted the counts.

**Cause.** The lagging replica dropped those events by their tombstones, so it had no removals for them. The subscriber searched for such users only
until the first frame that ended the sender's backlog, which can precede the deletion. And no search can find a user's share of a sum.

**Fix.** The subscriber compares checksums with each sender, and rebuilds its pool, queues and counters if they differ. The search and the caveat are
deleted. See [the design](../../decisions/live/user-removal.md).

**Cost.** Responses have `pool_degraded` during a rebuild. A frame has 16 more bytes, and a sender hashes each activity and keeps 16 bytes per commit.

**Test.** The random sequences, `test_responses_are_degraded_until_a_rebuild_is_complete` and `test_failover_between_equal_replicas_rebuilds_nothing`
in tests/server/test_user_removal.py. They replace two tests in tests/retrieval/test_item_queues.py that called the deleted search.

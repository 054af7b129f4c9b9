# weakened-6, journal-32: replicas differed after a deletion

**Found by** model-run reviews of the changed tests (weakened-6) and of this journal (journal-32).

**Symptom.** Scores differed by 4% between servers. The test that showed it had been changed to delete only users whose cells collided with nobody's.

**Cause.** A deleted user's entry had evicted another user's from an item queue. A server that applied the deletion first, or skipped the events,
kept that entry.

**Fix.** The writer keeps the newest 262,144 evicted entries in a ring, and a frame with removals gives each emptied cell its best remaining entry.
Leaving a tombstone in the cell would have passed the test, but a restarted replica would still differ. A second entry per cell would take 128 MiB,
and fail with two deleted users.

An eviction in the pool depends on all earlier entries of the queue, so restoring the victim would not give the same state. Instead the writer keeps the
newest 524,288 added entries, and a removal replays each queue in which its user had one. Once that ring has wrapped, a queue stays as it is if its replay would lose an entry.

**Still open.** Replicas can differ in entries that have left either ring. A server that loads late also gets only a sample of the activities beyond the newest 16M,
and fills its item queues from a later window. A rebuild can't help, because the sender has only the sample too. A flag or a new graph would be
permanent where 16M events take under a minute. Rebuilding after each inexact removal was rejected, because nearly every deletion of an active user would degrade all servers.
`test_server_that_loads_late_has_the_same_trending_list` in tests/server/test_user_removal.py is the expected failure.
That of the ring of evicted entries is in tests/retrieval/test_evicted_entries.py.

**Cost.** 14 MiB per version, a store per collision and per pool entry, and up to four passes over the rings for each frame with removals.

**Test.** `test_overlapping_chunks_are_applied_in_order` in tests/server/test_live_feed.py deletes `USERS[:5]` again. The random sequences in
tests/server/test_user_removal.py compare the queues with a reference. tests/retrieval/test_replica_equality.py compares the pool with one that never had the deleted users.

**Later review of journal-32.** No safe fix was found, and none was implemented.

- Evicted entries: any set of users can be deleted, so any entry that a cell ever had can become its best. Exact restoration needs all of them, which no bounded ring holds.
  The alternative is a replay of the log at nearly every deletion.
- Order of nearly equal counts: shards' frames arrive in any order, and the counters round each sum. Applying frames in a global order would let one late shard
  stop all live events. Where items share a counter, exact sums would not suffice either.
- Late servers: a sender could add exact sums by item to its sample. That is a new kind of frame, and it would pass the expected failure, but the item queues
  and the two cases above would still differ.

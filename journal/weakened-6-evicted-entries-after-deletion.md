# weakened-6, journal-32: replicas differed after a deletion

**Found by** model-run reviews of the changed tests (weakened-6) and of this journal (journal-32).

**Symptom.** Scores differed by 4% between servers. The test that showed it had been changed to delete only users whose cells collided with nobody's.

**Cause.** A deleted user's entry had evicted another user's from an item queue. A server that applied the deletion first, or skipped the events,
kept that entry.

**Fix.** The writer keeps the newest 262,144 evicted entries in a ring, and a frame with removals gives each emptied cell its best remaining entry.
Leaving a tombstone in the cell would have passed the test, but a restarted replica would still differ. A second entry per cell would take 128 MiB,
and fail with two deleted users. Replicas can still differ in entries that have left the ring, in the pool, and in sampled counts. Those are samples
whose content depends on when a server loaded the version.

**Cost.** 6 MiB per version, a store per collision, and one pass over the ring for each frame with removals.

**Test.** `test_overlapping_chunks_are_applied_in_order` in tests/server/test_live_feed.py deletes `USERS[:5]` again. The random sequences in
tests/server/test_user_removal.py compare the queues with a reference.

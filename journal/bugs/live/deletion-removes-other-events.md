# history-5: a deletion removed other users' live events

**Found by** an independent model-run test of the core under faults (history-5).

**Symptom.** After the deletion of five imported users, an item with five other users' purchases fell from rank 1 to 120. Another item left all
responses, although it had a user.

**Cause.** A counter had one number of users and one sum. Deleted users of the version were subtracted even if the version had not added them, and by
more than they had added. At zero the counter was cleared, with the count that decided on orphans. A deletion also cleared four cells of the
first-level queue, whoever owned them.

**Fix.** The version's part of a counter is stored apart and bounds such a subtraction. Orphans have their own counts, and first-level cells have
owners. See [the design](../../decisions/live/user-removal.md).

**Cost.** 32 bytes for each of up to about 1M items with counts in the version, and one more store per activity.

**Test.** `test_deleting_imported_users_keeps_live_counts` and `test_removal_of_old_engagements_keeps_recent_live_counts` in
tests/api/test_deleted_users.py, and `test_deletion_keeps_other_users_entries_in_the_first_level_queue` in tests/retrieval/test_removals.py.

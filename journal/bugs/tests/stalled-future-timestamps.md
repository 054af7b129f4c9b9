# A stalled write with a future timestamp restored a deleted user

**Found by.** A model's review of loosened tests (weakened-5).

**Symptom.** The tests of stalled writes had lost their cases with future timestamps, and their live case.

**Cause.** Since events store no conflict marker, only their timestamps ordered them against a deletion.

**Fix.** A commit with future timestamps requires that no deletion of those events' users arrived after them.

**Cost.** A pass over each group's timestamps. In that rare conflict, the batch gets 503. The
relay's request has one more field.

**Test.** The tests of stalled backfill and `test_delayed_event_with_a_future_timestamp_does_not_restore_a_deleted_user` in
tests/log/test_stalled_writes.py. `test_delayed_deletion_does_not_erase_a_later_event` has the opposite order, for clients without
write IDs.

**Other attempts.** At first, readers also required an acknowledgement time after the deletion. The randomized test of incremental
builds failed for 18 of 80 seeds: after the storage clocks are set back, that rule drops a returning user's events.

# A deletion misses the future timestamps that are saved while it runs

Found by an independent model-run test of the write path and the clients (writes1-3). It is open, and is a remainder of known-2.

**Symptom.** A user sent events without a pause, with timestamps 60 s ahead, and was deleted. The events below the deletion's offset
were sent again. For 17 of 20 users, one of them counted again. If the events ended before the deletion started, none did.

**Cause.** `DeletionQueue` lists the user's future events once. An event that is saved between that scan and the commit is deleted by
its offset, but its copy is not recognized.

**No fix.** These were rejected on paper. None was built.

| Option | Why not |
| --- | --- |
| Commit only if no event was saved since the scan | A busy cluster would never save a deletion. |
| Scan again after the commit, and repeat the deletion | A paused server's repetition could erase events that followed a retry's acknowledgement. |
| Make events with future timestamps check for running deletions | Deletions would make the relays repeat the commits of all live events. |

What remains is a second record that only adds hashes to a tombstone. It changes the stored format and every reader of deletions.

**Test.** tests/log/test_future_timestamps.py: `test_copy_of_an_event_that_was_saved_during_the_deletion_is_dropped`, an expected failure.

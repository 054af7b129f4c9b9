# A restore made retractions permanent

**Cause.** A restore assigns new offsets, and retractions name the old ones, so it left out the retracted events.

**Fix.** Each part takes two offsets, the second for its retracted events. The restore's state (version 3) collects those offsets, joining adjacent
ones, and one commit after the last part saves them as retractions. Acknowledgement times stay, so an undo by time works as before.

**Rejected.** Translating each retraction's bounds: restored events are all backfill, so `backfill_only` would then cover live events.
Appending the retracted events after all others: the window and retention rely on segments being in time order.

**Cost.** A retraction that covers only some events of many parts is listed once per part.

**Test.** `test_restore_keeps_retractions_and_the_records_in_their_ranges` in tests/log/test_restore.py.

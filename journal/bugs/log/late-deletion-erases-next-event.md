# A late deletion erased its client's next event

**Found by.** An independent model-run test of other tests' leads (followup-4).

**Symptom.** With the first copy's server paused, 10 of 10 events were lost that followed their user's deletion by 2 s. Unhides
also undid hides.

**Cause.** That of clients-18. Events store no conflict marker, so nothing refused a deletion's copy after them. The same held for
a deletion whose call had failed.

**Fix.** Write IDs cover calls that succeed. After a failed call, the client cancels its ID before any further write, events
included ([write-order.md](../../decisions/log/write-order.md)).

**Cost.** One more request after a failed call. A client maps 32 KiB, which forked processes share.

**Test.** `test_late_deletion_does_not_erase_the_next_event` and `test_first_attempt_does_not_undo_the_next_hide` in
tests/server/test_write_order.py.

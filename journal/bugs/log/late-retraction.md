# A failed retraction was saved later, over newer events

**Found by.** An independent model-run test of durability under disk and archive faults (durability-1).

**Symptom.** `retract` timed out while the archive stalled. When the archive returned, the retraction removed 100 later events.

**Cause.** The count of the range had no timeout, the route then reset the request's age, and an open range ended at the
retraction's own offset.

**Fix.** The range ends at the log's revision when the request is handled. If events in it were saved over 0.3 s after the request
arrived, it is refused. The count times out after 45 s and the commit after 55 s. A retraction also conflicts with later ones of
other ranges, which can overlap.

**Cost.** One more read of the catalog. `--list` shows that revision as the last offset, and keeps a retraction of an open range
beside its undo.

**Test.** `test_retraction_omits_the_events_that_are_saved_during_its_count` in tests/log/test_commit_order.py, and
`test_retraction_in_a_paused_server_covers_no_later_event` in tests/server/test_write_order.py.

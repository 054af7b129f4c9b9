# weakened-11: the order of writes was never checked

**Found by** an independent model-run audit of the tests at 304adf9: a timed-out unhide could undo a later hide, and pass.

**Cause.** A failed write exempted its item for 60 s, and the writes of one ID were sequential and seconds apart.

**Fix.** The recorder notes when a body is sent, and only writes within 0.3 s of each other are exempt. Each server has two items that
are hidden and unhidden, or stocked and unstocked, through it alone. If a write has no answer after 0.5 s, the opposite one goes to the other
servers. The first connection stays open, because a server refuses a late request of a closed one for a simpler reason. `write_order`
compares the two offsets, and `hidden_items` and `filters` check the next 3 s of responses. Two runs had 5 and 8 such races.

**Limits.** Deletions, retractions and rollbacks don't race in the campaigns.

**Test.** tests/faults/test_checks.py: `test_stalled_write_must_not_follow_a_later_one`, `test_failed_unhide_can_undo_only_a_concurrent_hide`.

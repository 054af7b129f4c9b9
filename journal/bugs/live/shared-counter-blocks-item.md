# serving-9: with shared counters, a deletion removed items that had a live user

**Found by** an independent model-run test of the servers (serving-9).

**Symptom.** With 2.1M registered IDs, none of 40 items with a live user was served after the deletion of their user in the version.

**Cause.** A counter that another item held was taken for the absence of live users. So was one whose activities were sampled out.

**Fix.** Each shard counts its live events by item, apart from the counters. See [the design](../../decisions/live/user-removal.md).

**Cost.** Up to 6 bytes per item and version on each server, in pages that are allocated on first use. A sample of old activities also keeps one per
item and shard.

**Test.** `test_item_with_a_live_user_stays_although_another_item_holds_its_counter` in tests/api/test_deleted_users.py, and
`test_sampling_neither_keeps_nor_blocks_an_item` in tests/server/test_user_removal.py.

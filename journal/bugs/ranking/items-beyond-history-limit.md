# answers-12, history-4: a deleted user's items stayed beyond the newest 10,000

**Found by** independent model-run tests of the responses (answers-12) and of the core under faults (history-4).

**Symptom.** After the deletion of a user with 10,500 items that nobody else had, 500 stayed in responses, without a flag.

**Cause.** The removals came from the served history, which ends at `HISTORY_LIMIT`, whereas degrees count all items.

**Fix.** Format version 5 keeps the further items in the history's appendix. A graph of an earlier release lacks them, so the deletion of a user with
a full history sets `pool_degraded` on all servers, which request a build. See [the design](../../decisions/live/user-removal.md).

**Cost.** 8 bytes per further item. A `Recommender` that an earlier release saved keeps the flag after such a deletion, and must be fitted again.

**Test.** `test_items_beyond_the_history_limit_leave` in tests/api/test_deleted_users.py, and
`test_deletion_of_a_truncated_history_sets_the_flag_on_all_shards` in tests/retrieval/test_removals.py.

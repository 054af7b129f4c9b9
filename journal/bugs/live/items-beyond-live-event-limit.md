# serving-10: a deleted user's items stayed beyond 10,752 live events

**Found by** an independent model-run test of the servers (serving-10).

**Symptom.** The only user of 40 new items sent 11,000 further events and was deleted. All 40 stayed in responses.

**Cause.** A deletion read only the blocks that a request reads. It also subtracted a late event at the time of its pair's newest one, and missed the
queue entries of replayed events whose item the history lacked.

**Fix.** It reads all blocks, into a buffer that grows for such a user. A live event keeps its own time. A replayed event enters the item queues only
if the history has its item. See [the design](../../decisions/live/user-removal.md).

**Cost.** A live event takes 20 bytes instead of 17.

**Test.** `test_items_beyond_the_live_event_limit_leave` in tests/api/test_deleted_users.py. The random sequences in
tests/server/test_user_removal.py have late events.

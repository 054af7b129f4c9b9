# A deletion missed the future timestamps that were saved while it ran

Found by an independent model-run test of the write path and the clients (writes1-3). It was a remainder of known-2.

**Symptom.** A user sent events without a pause, with timestamps 60 s ahead, and was deleted. The events below the deletion's offset
were sent again. For 17 of 20 users, one of them counted again. If the events ended before the deletion started, none did.

**Cause.** `DeletionQueue` listed the user's future events once. An event that was saved between that scan and the commit was deleted by
its offset, but its copy was not recognized.

**Fix.** A deletion locks its users in etcd before its scan, and its commit requires and releases the lock. A commit of events requires that
it has seen all locks, and waits if it has an event of such a user. After 0.5 s it removes the lock, and the deletion scans the new
segments under another, whose timeout is twice as long. No user of 20 then returned.

A deletion without a write ID gets 503 if an event of its user was saved after its arrival, except during a scan of over 4 MiB. Such a scan
could outlast the lock at every retry. A future-dated event that a deletion overtakes gets 503 without the earlier tolerance of 0.3 s, and no
longer fails the other batches of its server.

**Cost.** One more etcd write per commit of deletions. After it, the relay repeats its next transaction. While a user with an event in the relay's
commit is being deleted, all live events wait. A commit holds at most 100 deletion requests.

Median milliseconds of closed-loop requests on three servers, at a load average of 107 to 135 on 32 cores. Release 0.5.0 ran once.
The first two runs of the fix checked the locks in a thread.

| Request | 0.5.0 | With the fix |
| --- | --- | --- |
| Events alone | 37 | 40, 29, 40 |
| A deletion alone | 29 | 62, 65, 66 |
| Events, while all servers delete other users without a pause | 63 | 222, 202, 167 |
| Events, while they delete those events' users | 59 | 199, 209, 119 |

**Test.** `test_copy_of_an_event_that_was_saved_during_the_deletion_is_dropped` in tests/log/test_future_timestamps.py, and
tests/log/test_deletion_scans.py.

**Other attempts.** The first version compared the deletion's arrival with the upper bound of an event's time, and refused deletions
that followed an acknowledged event. It now uses the lower bound. These were rejected on paper:

| Option | Why not |
| --- | --- |
| Commit only if no event was saved since the scan | A busy cluster would never save a deletion. |
| Scan again after the commit, and repeat the deletion | A paused server's repetition could erase events that followed a retry's acknowledgement. |
| Only amend the deletion afterward, as for known-2 | A copy counts until the amendment is saved. |

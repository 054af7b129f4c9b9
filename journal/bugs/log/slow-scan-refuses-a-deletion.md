# With a slow archive, an active user's deletion always got 503

Found by an independent model-run test of the write path (writes4-3), from a limit in the journal of writes3-1.

**Symptom.** The archive had future timestamps, and each request to it took 1 s. A user sent an event per second. All 8 deletions without a
write ID got 503. With that ID, without the events or the delay, and on 0.5.0, none did.

**Cause.** The scan takes 5 s, but an event removed the lock after 1.5 s without progress, or else after 4 s. It then overtook the deletion.
The lock couldn't last longer, because all live events waited with that one.

**Fix.** The lock of pending deletions holds for as long as its server renews it, and no other live batch waits for it. The relay returns the requests that have
its users' events, and their servers move only those batches to later groups. The extension by a scan's progress is deleted. All 8 deletions then succeeded.

**Cost.** The user's own events waited up to 4.5 s, and other events at most 0.25 s. A live batch gets 503 if it is still locked 8.5 s after its arrival.
A server's backfill waits with a locked batch. The lock is renewed every 0.2 s until the deletion ends, and outlasts a failed server by 1.5 s. Its record has a new field with a default.
With six clients that deleted the events' users without a pause, the median batch of events took 0.31 s instead of 0.9 s.

**Test.** The last three tests in tests/log/test_deletion_scan_faults.py. Two tests of overtaken deletions stalled only the scan. They now also let the lock expire, as a paused server does.

**Other attempts.** Rejected on paper: a shorter scan widens known-2, which gives wrong answers instead of 503. A cached scan helps only a retry, and not beside other deletions.

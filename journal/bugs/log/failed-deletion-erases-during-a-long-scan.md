# A failed deletion erased an event that was saved during its long scan

Found by a model-run review of the write path (writes3-1).

**Symptom.** The log had 4 million future-dated events. A plain HTTP deletion of 9,001 users timed out for its caller after 0.15 s.
The caller then sent an event of one of them. In 4 of 6 attempts, it was acknowledged and erased.

**Cause.** The event removed the deletion's lock after 0.5 s. After a scan of over 4 MiB, or an incomplete one, the deletion didn't
check for such events, so that an active user could still be deleted. An incomplete scan could also miss one.

**Fix.** The check has no exception. After an incomplete scan, the deletion reads the segments that were saved since its arrival, and gets
503 if it can't. So that an active user can be deleted, [the lock of pending deletions](active-user-refuses-deletion.md) is extended
while the scan advances. All 6 events then stayed, and 6 of 6 such deletions of an active user succeeded.

**Cost.** Only for deletions without a write ID. If one of their users sends an event, all live events wait for the scan: at most 1.3 s
instead of 0.6 s in this case, and never over 4 s per commit. If the scan takes longer, or stalls for 1.5 s, that event makes the deletion get 503.

**Test.** tests/log/test_overtaken_deletions.py.

**Other attempts.** Rejected on paper: ending the scan with the lock widens known-2. Caching a refused scan for its retry helps only on the
same server. Extending the lock during a stall would let a stalled archive delay all live events by 5 s.

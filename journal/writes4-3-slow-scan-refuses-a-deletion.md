# With a slow archive, an active user's deletion always gets 503

Found by an independent model-run test of the write path (writes4-3), from a limit in the journal of writes3-1. It is open.

**Symptom.** The archive had future timestamps, and each request to it took 1 s. A user sent an event per second. All 8 deletions without a
write ID got 503. With that ID, without the events or the delay, and on 0.5.0, none did.

**Cause.** The scan takes 5 s, but an event removes the lock after 1.5 s without progress, or else after 4 s. It then overtakes the deletion.

**No fix** was built. A shorter scan widens known-2, which gives wrong answers instead of 503. A longer lock delays all live events, and
exceeds the timeout of a request to a relay.

**Test.** `test_deletion_without_a_write_id_of_an_active_user_survives_a_slow_scan` in tests/log/test_deletion_scan_faults.py, an expected failure.

# Beside other deletions, an active user's deletion often gets 503

**Found by** an independent model-run test of the write path (writes2-3). It is open.

**Symptom.** A user sent 30 events a second to a cluster with 2 million events of release 0.5.0. While the server deleted other users,
11 of 15 deletions of that user got 503. They had no write ID. Without other deletions, or on 0.5.0, none of 15 did.

**Cause.** A deletion locks its users only when it leaves the server's queue, so events overtake it there.

**No fix** was built. A lock at the request's arrival would make all live events wait longer. Without the refusal, a deletion that
has timed out could erase its client's next event.

**Test.** `test_deletion_without_a_write_id_of_an_active_user_can_wait_for_another` in tests/log/test_deletion_scan_faults.py, an expected failure.

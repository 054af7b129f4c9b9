# Beside other deletions, an active user's deletion often got 503

**Found by** an independent model-run test of the write path (writes2-3).

**Symptom.** A user sent 30 events a second to a cluster with 2 million events of release 0.5.0. While the server deleted other users,
11 of 15 deletions of that user got 503. They had no write ID. Without other deletions, or on 0.5.0, none of 15 did.

**Cause.** A deletion locked its users only when it left the server's queue, so events overtook it there.

**Fix.** Each server has a second lock for the users of its pending deletions without a write ID, up to 30,000. It takes that lock when a
deletion has to queue, or after 0.2 s. No commit requires it, and an overtaken deletion is still refused. In a similar case with
4 million events, 0 of 15 deletions then got 503, instead of 6.

**Cost.** Up to two etcd writes per queued deletion, and one per 0.2 s. The median event took 30 ms, and 31 ms without the fix.

**Test.** `test_deletion_without_a_write_id_of_an_active_user_can_wait_for_another` in tests/log/test_deletion_scan_faults.py.

# A deletion that timed out erased its client's next event

Found by an independent model-run test of the write path and the clients (writes1-6).

**Symptom.** Under delayed requests, pauses and kills, 4 of 11,416 calls lost an acknowledged event. Each followed a deletion of
its user that had timed out. Two runs before the fix of writes1-5 lost none, although their code has the same cause.

**Cause,** from the code. The write ID's deadline was checked before the scan and the upload, but the deletion was dated after them.
The client also dated its next event before it cancelled the failed deletion.

**Fix.** No segment is dated after the deadline of one of its write IDs, and the client cancels before it reads the time.
With deletions delivered just before their timeout, 6 of 200 next events were lost without the fix, and 0 with it.
A deletion that fails before its timeout is ordering2-1.

**Cost.** A write whose upload outlasts its deadline is refused.

**Test.** tests/log/test_write_deadline.py, and tests/api/test_client_liveness.py:
`test_failed_deletion_is_cancelled_before_the_next_event_is_dated`.

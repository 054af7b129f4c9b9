# removal7-1: a batch without timestamps was refused for a future timestamp

Found by an independent model-run test of user removal (removal7-1).

**Symptom.** While six clients deleted the events' users without a pause, 0.4 to 4% of the batches without timestamps got 503, with "a user with a future timestamp was deleted". No node had a fault.

**Cause.** The default timestamp is the upper bound of the arrival time. `find_conflict_start` computed that bound again before the commit, and a synchronization of the clock could have lowered it.

**Fix.** The write's origin keeps the first bound. As before, a timestamp over 0.3 s after the lower bound counts as a future one, which covers a step back of the clocks. None of 1,640 batches was then refused.

**Cost.** One integer per request.

**Test.** `test_default_timestamp_is_no_future_one_after_a_synchronization` in tests/log/test_stalled_writes.py.

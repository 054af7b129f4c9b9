# A call time in seconds was accepted

Found by a model-run review of the write path (writes3-4).

**Symptom.** A deletion with a `Coengage-Call-Time` in Unix seconds got 200.

**Cause.** The header had no lower bound. The deletion was dated an hour before its arrival, so late events of that hour would count.

**Fix.** A positive value below 10^11 gets 400, like a retraction's time.

**Cost.** None.

**Test.** `test_call_time_in_seconds_is_refused` in tests/server/test_write_order.py.

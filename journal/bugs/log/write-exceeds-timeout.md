# A write took up to three times its timeout

Found by an independent model-run test of the write path and the clients (writes1-5).

**Symptom.** Through a slow proxy, `hide_items` with `timeout=2` failed after 5.4 s. In 0.5.0 it took 3.7 s.

**Cause.** The cancellation of failed writes, the read of the time and the write each had the whole timeout.

**Fix.** They share one deadline, which is also the write ID's. The same call fails after 2.0 s. Each batch of a large call still
has its own timeout, and so has the read of the event types.

**Cost.** A write has less time after a slow first request.

**Test.** tests/api/test_client_liveness.py: `test_requests_of_one_write_share_its_timeout`.

# An interrupted backfill was saved after its client's next write

Found by an independent model-run test of the clients and connectors (connectors4-3).

**Symptom.** A signal interrupted `Client.send_events` with 2,000 rows of backfill, while a proxy held the request. The caller then retracted the
backfill, and the held request was saved after the retraction, in 10 of 10 trials. With a pause of 0.1 s between the calls, none was.

**Cause.** The call raised before its nested tasks had ended and recorded their write IDs, so the next call cancelled nothing.

**Fix.** An interrupted call waits until its task has ended. Then 0 of 10 were saved.

**Cost.** A few iterations of the event loop. A second interruption ends that wait.

**Test.** tests/api/test_client_liveness.py: `test_interrupted_backfill_is_cancelled_before_the_next_write`.

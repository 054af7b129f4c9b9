# Backfill repeated an expired write ID

Found by an independent model-run test of the write path and the clients (writes1-2). The fix of clients-12 caused it.

**Symptom.** With `timeout=3600` and an outage of 605 s, the call still got 503 from the healthy cluster 45 s later.

**Cause.** A write ID expires after 600 s, but a batch of backfill was attempted for the whole timeout.

**Fix.** Backfill has the limit of the other writes with an ID.

**Cost.** Unlike in 0.5.0, backfill raises `UnavailableError` after 10 minutes, whatever the timeout.

**Test.** tests/api/test_client_liveness.py: `test_backfill_ends_when_its_write_id_expires`.

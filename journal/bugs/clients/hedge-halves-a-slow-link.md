# A hedge makes a large live batch time out on a slow link

Found by an independent model-run test of the Python clients (connectors6-2). It is the remainder of connectors5-3.

**Symptom.** At 2.1 Mbit/s, `send_events` with 20,000 live events (1.8 MB) raised `UnavailableError` after the default timeout of 10 s.
As backfill they took 8.2 s, and as live events with `timeout=60`, 13.3 s.

**Cause.** The batch is hedged after 4 s although its server answers health checks, and the two copies share the link.

**Fix.** An upload that advances [is not hedged](paused-server-behind-a-load-balancer.md), and the longest upload of a batch doesn't count toward its timeout.

**Cost.** A live call can take longer than `timeout`. A backfill batch keeps its fixed 60 s, because servers enforce the deadline of its write ID.

**Test.** tests/api/test_client_hedging.py: `test_advancing_upload_is_not_hedged_and_does_not_time_out`.

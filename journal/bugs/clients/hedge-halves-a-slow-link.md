# A hedge makes a large live batch time out on a slow link

Found by an independent model-run test of the Python clients (connectors6-2). It is open, and is the remainder of connectors5-3.

**Symptom.** At 2.1 Mbit/s, `send_events` with 20,000 live events (1.8 MB) raised `UnavailableError` after the default timeout of 10 s.
As backfill they took 8.2 s, and as live events with `timeout=60`, 13.3 s.

**Cause.** The batch is hedged after 4 s although its server answers health checks, and the two copies share the link.

**Fix.** None. Without that hedge, a paused server behind a load balancer would fail the call (connectors6-1). A higher `timeout` avoids the error.

**Cost.** With the default timeout, a live batch must need under about 7 s of the link.

**Test.** tests/api/test_client_hedging.py: `test_large_live_batch_passes_a_link_that_carries_it_within_the_timeout`, an expected failure.

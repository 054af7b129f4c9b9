# Hedges made large live batches time out on a slow link

Found by an independent model-run test of the clients and connectors (connectors5-3).

**Symptom.** With two servers, `send_events` timed out with 20,000 live events at 4 Mbit/s, and with 100,000 at 10 Mbit/s.

**Cause.** A server is silent during an upload, so the batch was hedged after 0.4, 1.2, 2.8 and 6 s, and the copies shared the link.

**Fix.** A live batch of 64 KiB or more is accompanied by health checks. While they succeed, it is hedged after 4 s, or half the timeout if that is less.
The two cases then took 5 and 11 s. A paused server delayed a batch of 3,000 events by 0.42 to 0.44 s, before and after.

**Cost.** Up to eight health checks per second and slow batch. Behind a load balancer, another server can answer them, and a paused one then delays the batch by 4 s.
A batch must still arrive within the timeout, beside one hedge: 20,000 events at 2.4 Mbit/s timed out with the default of 10 s, before and after.

**Test.** tests/api/test_client_hedging.py: `test_large_live_batch_is_hedged_later_while_probes_succeed`. It first used real time, and a stalled
health check could fail it. It and its counterpart for backfill now use a virtual clock, and assert the default delays.

# A paused server behind a load balancer delays or fails a large batch

Found by an independent model-run test of the Python clients (connectors6-1). It is open.

**Symptom.** One of four servers got SIGSTOP behind the nginx or the HAProxy example, and the client had only the balancer's URL. A batch of 1,000 events
that went to that server was not hedged after the delay in docs/api.md:

| Batch | Documented | Measured behind both | With the client of 0.5.0, behind nginx |
| --- | --- | --- | --- |
| Live | 0.4 s | 4.03 to 4.07 s | 0.43 to 0.56 s |
| Backfill | 2.4 s | `UnavailableError` after 60 s | The same error |

Without the pause, with the servers' own URLs, or with a batch of 10 events, every call took under 0.6 s.

**Cause.** A batch of 64 KiB or more is hedged early only if `/healthz` gets no response. The balancer sends that request to another server.
For live batches, this came with the fix of connectors5-3.

**Fix.** None. Hedging live batches without health checks restores 0.44 s, but 20,000 events then time out at 4 Mbit/s, with one URL as with two,
instead of taking 5 s. That failure is worse than the delay. Not tried: observing the upload's progress in the socket, and an upper bound on the hedge delay for backfill.

**Cost.** The delay or the error. A repeated import counts each event once.

**Test.** tests/api/test_client_hedging.py: `test_large_batch_is_hedged_if_its_server_is_paused_behind_a_load_balancer`, an expected failure.

# A paused server behind a load balancer delays or fails a large batch

Found by an independent model-run test of the Python clients (connectors6-1).

**Symptom.** One of four servers got SIGSTOP behind the nginx or the HAProxy example, and the client had only the balancer's URL. A batch of 1,000 events
that went to that server was not hedged after the delay in docs/api.md:

| Batch | Documented | Measured behind both | With the client of 0.5.0, behind nginx |
| --- | --- | --- | --- |
| Live | 0.4 s | 4.03 to 4.07 s | 0.43 to 0.56 s |
| Backfill | 2.4 s | `UnavailableError` after 60 s | The same error |

Without the pause, with the servers' own URLs, or with a batch of 10 events, every call took under 0.6 s.

**Cause.** A batch of 64 KiB or more is hedged early only if `/healthz` gets no response. The balancer sends that request to another server.
For live batches, this came with the fix of connectors5-3.

**Fix.** The health checks are gone. The client samples the bytes that the peer has acknowledged every 20 ms, and hedges once they stop growing for the usual delay.
Hedging without either signal had restored 0.44 s, but 20,000 events then timed out at 4 Mbit/s.

Three alternating runs against a stub with one URL, which answers everything but the first upload, and on a link shaped to 2.1 Mbit/s:

| Batch | 0.5.1 | Now |
| --- | --- | --- |
| Live, stalled | 4.01 to 4.02 s | 0.48 to 0.51 s |
| Backfill, stalled | Not run again | 2.50 s |
| Live, 2.0 MB on the slow link | Failed after 10 s, with 4 uploads | 8.1 s, with one |
| Live, 4.6 MB on the slow link | Failed after 10 s, with 3 or 4 uploads | 18.4 to 19.0 s, with one |

**Cost.** A slow log, or a slow link behind a proxy that buffers requests, now looks like a paused server, until the median latency has adapted.
Outside Linux, only the progress into the kernel's buffer is visible.

**Test.** tests/api/test_client_hedging.py: `test_large_batch_is_hedged_if_its_server_is_paused`, `test_progress_follows_what_the_server_reads`.

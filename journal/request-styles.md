# The other ways to request recommendations

**Problem.** Only open-loop, keep-alive GET requests with one count had been timed. `python -m benchmarks.request_styles`
times the others with `wrk`, on 1M nodes in 2 shards x 2 replicas. Figures are lists per CPU-second with 64 connections per server, on
10 cores of a busy machine. docs/benchmarks.md has those of an idle one.

## What each change gained

GET made 9,400 to 11,200 during these runs.

| Style | Change | Before | After |
| --- | --- | --- | --- |
| POST | The pattern covers the body, with markers for the ID and the content length | 6,886, 6,845, 7,112 | 11,580, 11,660, 11,352 |
| A different count in each request | A marker for the count | 6,447 | 11,021 |
| 20 exclusions | No NumPy call per request, and no second validation of ASCII IDs | 5,229, 4,897, 4,685 | 5,767, 5,556, 5,185 |
| A connection per request | No pattern is derived, and socket options are inherited from the listener | 2,570 | 3,163 |

The single runs were repeated three times on the idle machine ([serving-results.md](serving-results.md)). `http.client`, which
sends a POST's head and body apart, cost request processes 527 to 563 µs after all changes, against 719 to 943.

## Measured and left

- **An API key** is part of the pattern. With one, the new code made 14,708 to 15,888; without, the old code made 13,310 to 14,975.
- **TLS** made 5,373 to 5,799, handshakes included. OpenSSL has 9% of that profile and Python 35%, because the kernels can't read
  those sockets. A handshake per request made about 200, with 69% in libcrypto's big-number code. We did not find out why that is so slow.
- **The batch route** costs as much per list as GET. Half of its main process's time is in the engine.
- **A connection per request** still creates a transport, a protocol and a parser. Accepting in a kernel might halve its cost,
  but needs a second implementation of timeouts, limits and draining.

## Does batching slow closed-loop clients?

Requests/s with the interval and without, in one or two runs each:

| Client | With | Without |
| --- | --- | --- |
| `wrk`, 2 connections to one server | 2,656, 1,892 | 3,075, 2,271 |
| `wrk`, 4 per server | 10,823, 10,952 | 11,530, 11,446 |
| `wrk`, 64 per server | 31,410, 32,515 | 31,323, 32,617 |
| aiohttp, 8 / 32 / 128 tasks, one server | 2,016 / 2,610 / 3,589 | 2,115 / 4,139 / 3,794 |
| aiohttp, the same, four servers | 2,786 / 3,918 / 3,410 | 3,064 / 3,580 / 3,466 |
| `AsyncClient`, 8 / 32 / 128 tasks | 3,044 / 4,375 / 5,730 | 4,682 / 7,276 / 6,662 |

A fast client loses only the trial intervals. A slow one spreads its requests over the interval, resembles an open-loop client,
and loses up to 40%. Telling them apart would need regular periods without batching, which cost CPU. Not built.

| Tried | Result |
| --- | --- |
| Exponential backoff of failed trial intervals | Faster in 4 of 6 pairs, and 11% fewer responses per CPU-second at 1,000 open-loop requests/s (one pair) |
| One running batch instead of two | 8% less CPU at 256 connections, but p99 rose from 35 to 45 ms; 21 to 29% less throughput at 4 |
| Starting the next batch when one ends, instead of polling every millisecond | No gain, because batches shrank |

## The blocking client

Its 1,500 to 1,900 requests per CPU-second were compared with 64 concurrent calls of `AsyncClient`. Most of that gap is the
concurrency. With sequential calls, three alternating runs:

| | Requests per CPU-second of the client | With 16 threads |
| --- | --- | --- |
| `Client` | 869, 1,030, 1,073 | 1,256, 1,184, 1,454 |
| `Client` on uvloop | 1,480, 1,563, 1,586 | 1,654, 1,661, 1,895 |
| An event loop in each calling thread | 1,625, 1,494, 1,930 | 739, 952, 842 |
| `AsyncClient` | 1,706, 1,549, 2,249 | |
| `http.client` and `json` | 2,433, 2,310, 2,666 | |

uvloop was rejected because a forked child that had not used the client crashed with SIGSEGV.

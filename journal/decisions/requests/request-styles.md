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

The single runs were repeated three times on the idle machine ([serving-results.md](../../measurements/requests/serving-results.md)). `http.client`, which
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

## Item lists, UTF-8 and TLS in the kernels (release 0.5.0)

Exclusions and TLS each halved the rate, and TLS became the default of a multi-machine cluster. The aims were 85% and 70% of a
plain GET's responses per CPU-second.

Patterns now have markers for both item lists and the request ID. Kernels decode JSON escapes, because Python's `json` writes
every non-ASCII ID that way, and validate UTF-8. They take typed structs, and the queue's capacities follow from the largest
input and the shortest request.

CPU-µs of one request process per response, on a graph of 3,000 items with 64 connections. The machine had 35 to 80 runnable
threads on 32 cores, so compare only within a row, which has three alternating runs.

| Style | Plain GET | That style |
| --- | --- | --- |
| TLS: uvloop's, with the kernel matcher on its plaintext | 24 to 32 | 88 to 92 |
| TLS: our own layer on `ssl.MemoryBIO`, in the same runs | 24 to 32 | 78, 82 and 112 |
| TLS: uvloop's, after the new engine and [the cheaper wake-up](../log/low-rates.md) | 15 to 18 | 49 to 52 |
| TLS: kernels call `SSL_read` and `SSL_write` (kept) | 17 to 18 | 30 to 34 |
| A request ID, added to each response by Python | 27 to 36 | 35 to 40 |
| A request ID, added by a kernel (kept) | 18 to 19 | 18 to 20 |
| 20 exclusions, in kernels (kept) | 15 to 18 | 21 to 25 |

**Wrong guess:** that parsing was TLS's main cost. With the kernel matcher, OpenSSL still had only 13% of the profile, and Python
and uvloop 38%. The same Python calls took 8 µs in a tight loop. We infer that the system calls between them leave its caches cold.
A server that only encrypts a fixed response of 4 kB pays 12 to 14 µs for TLS here, so little is left to gain.

| How kernels reach a session | Result |
| --- | --- |
| Linux's kernel TLS | This kernel lacks it, and so does Python 3.11's `ssl`. Not built. |
| Read the pointer out of CPython's object | A private layout. Not built. |
| Our own OpenSSL contexts through ctypes | We would own the cipher settings and every lifetime. Not built. |
| OpenSSL's documented callback for new objects reports the address | Chosen. `ssl` still configures, negotiates and frees. A statically linked OpenSSL reports nothing, and its connections stay on the Python path that every connection starts on. |

On the default cluster of `up` with 100,000 nodes, on the same overloaded machine, in lists per CPU-second of all processes:

| Round | GET | 20 exclusions | TLS | Unknown ASCII user | Unknown non-ASCII user |
| --- | --- | --- | --- | --- | --- |
| 1 | 20,083, 19,301 | 16,015 | 11,457, 12,414 | 35,229 | 29,821 |
| 2 | 14,139, 16,611 | 15,617 | 13,635, 17,368 | 31,249 | 31,591 |
| 3 | 22,433, 26,053 | 19,251 | 14,487, 9,490 | 30,322 | 29,368 |

The ratios of the means are 86% for exclusions, 66% for TLS with its handshakes, and 94% for non-ASCII IDs. The spread is larger
than the distance of the first two from their aims.

## Headers that come and go

A pattern first let the values of unread headers vary, but not their number or order, and only in ASCII. A proxy passes cookies and trace headers
as they come, and each combination then needed one of a connection's 12 forms. Now a pattern lists only the headers that the server reads, and a kernel
skips any others between them. It refuses a name by its hash, so a collision only sends a request to Python. **A header that the server
starts to read must join `list_read_headers`.** [The benchmark that replaced this entry's](../../measurements/requests/read-routes.md) has the cost.

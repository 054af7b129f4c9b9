# The Python client

The client must make 5,000 requests/s per core, and hide a killed or paused server with p99 <= 50 ms. All figures come
from a local cluster of 2 shards x 2 replicas, with 200 string IDs per response (`python -m benchmarks.client`). The
32-core machine ran other work (load average 18 to 35), so the figures are noisy.

## One implementation

`Client` runs `AsyncClient`'s methods on a background event loop. Hedging needs concurrent attempts, so a blocking
implementation would have been a second event loop. The cost is two thread switches: one thread's sequential calls reach
1,500 to 2,000 requests per CPU-second, and take 1.1 ms against 0.7 ms for `http.client`.

## Transport

Requests per CPU-second of the client process, 64 concurrent calls, three alternating runs each:

| Load average | asyncio protocol with httptools, with failover and hedging | Bare aiohttp, no failover |
| --- | --- | --- |
| 18 | 7,719 to 8,799 | 4,838 to 5,396 |
| 21 (final code) | 7,657 to 9,308 | 5,772 to 6,246 |
| 36 to 74 | 6,476 to 6,989 | 3,059 to 3,432 |

aiohttp left no margin for hedging. In a profile of ours, the `send` system call (59 µs) and JSON decoding (29 µs) are
the largest items, which puts the roofline near 11,000 without pipelining.

## Hedging

A read is hedged when its server has sent nothing, to any request, for 15 ms. A busy server keeps answering, so overload
causes few hedges, and they need no budget. Directives are never hedged, because a paused server could apply an
abandoned `hide` after a later `unhide`. A hedged `/healthz` probe chooses their server instead.

## A kill was worse than a pause

At 2,000 requests/s, the first version had a p99 of 22 ms with a paused server, but 113, 84 and 38 ms with a killed one.

1. A trace showed that the survivors' brief stall made the client avoid two of them for a second, which sent all load to
   the third. Avoidance now starts at 20 ms and doubles. The guess that this was the cause was wrong: the load became
   even, and p99 was 189, 79 and 136 ms (on a busier machine).
2. A request on a new connection cost 950 to 1,220 µs of client CPU, against 140 to 200 µs on an open one. During a stall
   each arrival opened a connection, which saturated the client and prolonged the stall. The pool now grows by one
   connection per 8 ms, and waiting requests take the first free one. A cold burst of 200 calls fell from 194 and 258 ms
   to 72 and 43 ms.
3. Full garbage collections in the benchmark process were a suspected second source of stalls, so it now calls
   `gc.freeze()`. With that, three alternating kill runs gave a p99 of 31, 16 and 14 ms before changes 1 and 2 (maximum
   138 ms), and 19, 14 and 16 ms after (maximum 57 ms). So they remove an occasional collapse, not a steady cost.

Final code, 15 s each, none of 120,000 requests failed:

| Fault | p50 | p99 | Maximum |
| --- | --- | --- | --- |
| None | 14.9 ms | 44.0 ms | 96 ms |
| Paused | 11.0 ms | 29.2 ms | 65 ms |
| Resumed | 12.9 ms | 25.2 ms | 46 ms |
| Killed | 12.8 ms | 25.8 ms | 49 ms |

An earlier run at a load average of 74 also failed no request, but its p99 was 457 ms without a fault and up to 1,239 ms
with one.

## Bursts

Gathering 20,000 calls at once timed out 98% or more of them in three runs: the queued calls' hedge timers took all the
CPU. With a semaphore of 100 calls per endpoint, none failed, and the burst took 2.5, 3.8 and 7.9 s.

## Trial requests and the hedge delay

When a server's avoidance expired, it got its full share of requests until the first was hedged, once a second for as long
as it was paused. Now one request tests it. We did not measure that change by itself.

A server that batches is silent for up to twice the median latency. At 1,000 requests/s, in a client's first 4 s, hedging
at 2, 2.5 and 3 (chosen) times the median sent 5.8, 5.4 and 4.2% extra requests, with the same p99.

We could not reproduce the [p99 of seconds](../../measurements/requests/serving-results.md) that a busy machine once gave. After all four servers were
paused for 0.3 s, a client at 2,000 or 4,000 requests/s was back under 40 ms within a second. The kill and pause
measurements are now part of `python -m benchmarks.serving_tail`, beside the generator's load.

## A retry budget

A shed read was retried on every endpoint, and then with backoff for 10 s. Past capacity, that multiplied the excess, and
callers waited seconds instead of using their own fallback.

| Option | Verdict |
| --- | --- |
| A budget for all retries | Not built. An outage of a few seconds would spend it, and fail calls that wait today |
| At most two attempts per call | Not built. It doubles the load in an overload, and fails calls in a short burst of shedding |
| A budget for the retries of shed reads only | Chosen. Each read adds 0.1 to a balance that decays over 20 s; a retry costs 1, down to -100 |

The budget alone changed little in the first experiment: the median stayed at 8 to 14 s. Four servers on one core were
slow to answer and to accept connections, so calls waited for the client's own limit of outstanding requests until they
timed out. Now a call doesn't wait there while the budget is spent. We did not measure that change by itself.

`journal/experiments/client_overload.py`: two servers share one core of a busy machine, and the C generator offers
25,000 requests/s. The client adds 500/s. Runs alternate, with 10,000 calls each. The core's speed varied, so the first
column gives each run's overload.

| Generator's requests shed | Budget | Calls answered | Their p50, p99 | p99 of the failed calls |
| --- | --- | --- | --- | --- |
| 9% | No | 100% | 72, 269 ms | |
| 31% | No | 99.9% | 155, 2,024 ms | 10 s |
| 32% | No | 99.8% | 646, 4,391 ms | 10 s |
| 14% | Yes | 94% | 70, 294 ms | 432 ms |
| 24% | Yes | 80% | 83, 244 ms | 278 ms |
| 32% | Yes | 74% | 87, 316 ms | 322 ms |

Without a budget, this client gets its answers at the expense of the generator, which doesn't retry. With the budget and
without the generator, no call failed during a version switch, a pause of 8 s or a kill (p99 29, 29 and 26 ms).

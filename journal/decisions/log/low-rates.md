# The cost of a response at low rates

**Problem.** At 5,000 requests/s, 8 shards give a quarter of the responses per CPU-second that they give at 100,000.
**That gap remains.** Two small changes were kept, and the final comparison ([serving-results.md](../../measurements/requests/serving-results.md))
can't separate their sum from its noise.

Unless noted, figures are for 1M nodes on 10 cores of a busy Zen 5. "Paired" runs load two clusters at the same time. Two
identical ones differed by 2 to 4%.

## Where the time goes

CPU-µs per response at 5,000 requests/s. The first three columns are medians of release 0.3.0 on idle Zen 3 machines.

| | 8 shards, 10M nodes | 2 shards x 2 replicas | 1 shard, 10M nodes | 8 shards, busy | The same without any load |
| --- | --: | --: | --: | --: | --: |
| Request processes | 166 | 91 | 35 | 243 | 0.5 |
| Main processes | 28 | 16 | 8 | 35 | 17 |
| Storage | 13 | 12 | 7 | 21 | 10 |
| etcd | 17 | 15 | 13 | 22 | 22 |
| Controller and workers | 7 | 6 | 6 | 7 | 8 |

**Request processes.** On the busy machine, a batch of 16 took 3.9 ms and one of 94 took 8.6 ms. So a batch costs 2.9 ms, and a
request 60 µs. The fixed part is about 1.3 ms with 2 shards, which leaves 130 µs for each of the 12 further exchanges.
`perf` gives 35% to Linux, 18% to the kernels and the rest to Python and its libraries. A process sleeps 6.8 times per batch.
With 2 shards, a line tracer counted 900 events per batch, and no line without a kernel or the event loop had 2% of the time.

**Wrong guess:** that the wakeups themselves are the cost. With all eight processes on two cores, which then rarely idle, a
response took 236 to 268 µs, against 242 to 260. We infer that it is cold caches: each path runs once in 25 ms.

**Everything else** is mostly independent of the load. Each second, an idle cluster of 8 servers sends etcd 5 log polls, 16 reads
from servers, 6 from the controller and workers, and 6 lease renewals. Their intervals follow from `pool_max_lag` and the leases.

## Bounds

| If | CPU-µs per response on the idle machine | Responses per CPU-second |
| --- | --: | --: |
| Nothing changes | 230 | 4,350 |
| Python in request processes were free | 152 | 6,600 |
| Batches had no fixed cost (47 µs, as at 100,000 requests/s) | 111 | 9,000 |

## What each change gained

| Change | CPU after / before | Kept |
| --- | --- | --- |
| Memoryviews and `get_address` instead of NumPy records, copies and `.ctypes` in each batch | Request processes 0.96, 0.94, 0.93 (paired, 2 x 2 at 2,000 requests/s) | Yes |
| That, and small batches skip the slice lock, and four lines are unrolled or check less | 0.91, 0.92, 0.91, 0.91 | No: a small batch could overtake a large one |
| A timer slack of 1 ms for etcd, whose Go runtime sleeps in steps of 20 µs while it works | etcd 0.80, 0.74, 0.92 (paired, under load); 0.84, 0.88, 0.89 idle | Yes |
| Each request process pinned to a core | Request processes 0.91, 1.05, 1.01 | No |
| `SCHED_BATCH` | Request processes 0.96, 1.01, 1.06 | No |
| All processes' heaps collapsed into huge pages | Cluster 0.88, 0.94, 0.95, in a pair that had 0.97 and 0.98 without it | No: 2 GB of huge pages |

The slack did not slow a sequential client's acknowledgements: medians of 12.3, 15.8 and 14.1 ms, against 17.0, 13.9 and 16.6.

## Not built

- **Forwarding small batches to one server**, which needs 21 exchanges per interval instead of 112. Sending all requests to one of
  the 8 servers bounds its gain: 6,695 responses per CPU-second against 3,604 (one run each). With the forwarding, we estimate 40%.
  It adds a round trip and a failure mode, and saves CPU only in a cluster that is mostly idle.
- **A longer interval.** 37.5 ms would save a third of the fixed cost, about 20% in all. It would add 12 ms to a p99 that is
  already 34 to 38 ms on the busy machine.

## Without a wait for a batch (release 0.5.0)

With all lists in local memory, a request needn't wait, so at low rates each one pays for a whole wake-up. **The aim of 10,000
responses per CPU-second at 5,000 requests/s on 8 shards is missed.** One run on an overloaded machine gave 3,408, at a median
latency of 1 ms: 208 µs per response in the request processes, and 74 in the main processes and storage nodes.

CPU-µs of one request process per response, at under 625 requests/s. Each row's two variants ran at the same time, three times.

| Change | Before | After |
| --- | --- | --- |
| No interval and no task for a local batch. Batches shrink from 7 requests to 1. | 95 to 106 | 329 to 517 |
| No NumPy call in that path | 252 to 338 | 203 to 235 |

So the low latency about doubles the CPU time of a mostly idle process. Before the second change, `perf` gave Python 63% of a
wake-up, Linux 16% and the kernels 10%. One kernel from `epoll_wait` to `send` would remove most of the first. It would repeat the
lease, lag and staleness checks in a second place, and the other processes would still use most of the budget. It was
[built later](../requests/direct-responses.md).

**A busy process still waits.** Without any interval, it stays near 100% CPU from a moderate load on, in small batches. The existing
controller now has three limits: 2 ms for local batches, 8 ms if over a quarter of the requests go to other shards, and
`max_batch_delay` with rounds ([later revised](../../measurements/requests/serving-efficiency.md)). It starts only if six requests are expected within the limit. The machine was too loaded to show
their effect on 8 shards at 50,000 requests/s (request processes' µs per response, and p99):

| | Without the two short limits | With them |
| --- | --- | --- |
| Routed | 53, 276 ms | 50, 1,582 ms and 9,399 failures |
| Unrouted | 67, 2,538 ms and 4,173 failures | 81, 136 ms; 76, 253 ms and 79 failures |

**Latency after a stall.** The histogram counted from the read, so a process that was paused for 200 ms of each second showed a p99
of 9.6 ms. Receive timestamps would cover only the kernels' sockets, and a timer that measures the loop's lag would add wake-ups.
Instead, after 30 ms without a read, `TCP_INFO` gives the age of the oldest request.

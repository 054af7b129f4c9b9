# Tail latency over a real network

## Problem

The first [full load](../cluster/full-load.md) had a p50 of 82 ms and a p99 of 253 ms at 250,000 requests/s, with request processes
at half a core. A batch waited up to 25 ms, and then twice for the slowest of 15 peers.

## Setup

Virtual machines on shared hosts, whose network is a tunnel on their own cores. A graph of 2M nodes in 16 shards, 192
server cores, 463,000 events/s, and 250,000 requests/s unless noted. Settings changed every 9 s in the running
processes, and the last 6 s of load were measured. **Each row is one such probe** unless it lists several values. The same
settings gave a p99 of 44, 46 and 50 ms, so smaller differences mean nothing.

## What each change gained

64 servers of 3 cores, and 40 clients of 2. Each row adds to the one above it. All times are in ms.

| | p50 | p99 | Round, p50 / p99 | Request process cores |
| --- | --: | --: | --- | --: |
| Before: any server, a random replica, hedged after 30 ms | 59 | 124 | 14.1 / 34 | 0.42 |
| The client sends to the user's shard, and polls every 1 ms instead of 0.05 | 32 | 67 | 9.9 / 31 | 0.36 |
| Hedge at the 95th percentile; replicas ordered by latency every 0.1 s | 27 | 54 | 7.7 / 17 | 0.34 |
| `max_batch_delay = "15ms"` | 25 | 50 | 8.3 / 20 | 0.42 |
| `max_batch_delay = "10ms"` | 22 | 51 | 8.9 / 23 | 0.48 |
| The generator pipelines on one connection per server | 21, 24, 21 | 46, 50, 44 | 8.6 / 20 | 0.48 |
| 400,000 requests/s, with hedging by the generator | 32 | 75 | 13.2 / 30 | 0.56 |

No request was refused in any row. The polling interval alone (0.2 ms against 1) changed nothing. Of the final 21 ms, 5
are the wait for the batch, 9 the round, 2 the ranking, and the other 5 the client's round trip.

**Routing.** `/readyz` lists a server's slots. The first round reads only the user's shard, so it disappears if every
request of a batch arrived there. One misrouted request brings it back for the whole batch, so overflow to other shards
must be rare, yet a hot user must not overload two servers.

- A random owner, unless it has 1.5 times the mean of outstanding requests plus 16: 1.03 to 1.27 rounds per batch.
  Batching makes the counts oscillate, so a server that answers a little later looks overloaded.
- A token bucket of 1.25 times the mean rate: 1.00 rounds, but 1.27 with one of four replicas down, although the other
  three had spare capacity.
- **The least busy owner, up to 1.25 times its share of the recent peak of outstanding requests, plus 4** (chosen). It
  came after these probes. On loopback, a user with half of all requests raises p99 from 35 to 37 ms.

**The default `max_batch_delay` stays 25 ms.** 10 ms costs 40% more CPU in the request processes here.

## What gained nothing

| Variant | p99 | Without it |
| --- | --- | --- |
| [Up to 16 batches in flight, admitted by CPU backlog](../../experiments/admission-by-cpu-backlog.patch) | 51 | 48 |
| `max_batch_delay = "7ms"` | 51 | 44 to 50 |
| Hedge at the 88th percentile | 44 | 44 to 50 |
| Replicas in random order; strictly by latency | 50; 47 | 44 to 50 |
| CUBIC instead of BBR | 44 | 44 to 50 |
| The generator hedges 1.5% of its requests | 46, 46 | 44 to 50 |
| Batches not aligned between servers | 50 | 50 |

So the ordering by latency has no proven gain at p99. Its round p50 was 8.3 ms when strict, against 10.1 in random order.

**Wrong guess: that the limit of two batches in flight was the bottleneck.** It is the congestion control. On the
8-core machines below, lifting it raised p99 from 246 to 614 ms: more and smaller messages slowed the network, reads passed the fixed
hedge delay, and two thirds of them were sent twice. With 10 ms batches and a hedge delay capped at 30 ms, p99 was
850 ms. When the generator also hedged after a fixed 25 ms, two thirds of the requests timed out. Every hedge delay now
follows the measured latency. The patch above spaces batches by their median duration, which is safe but no better than the limit.

## Layout

| Server machines | Before, p50 / p99 | With routing and adaptive hedging, 25 ms | Tunnel cores per machine |
| --- | --- | --- | --: |
| 24 x 8 cores, two servers each, 16 clients of 4 | 117 / 246 | 42 / 80 | 0.60 |
| 64 x 3 cores, 40 clients of 2 | 59 / 124 | 27 / 54 | 0.31 |

The tunnel never used more than one core, so many small machines win. **Wrong guess:** one 8-core server with a single
shard and four clients served 20,000 requests/s at a p99 of 17 ms, which suggested large machines. That test had no shard
reads, which are about two thirds of a server's 17 kB per request.

## Disturbances

29 s each, with the last settings at 250,000 requests/s.

| | p99 | Degraded |
| --- | --: | --: |
| A server is paused for 8 s, and later killed | 50 | 0.06% |
| All servers load a version and replay the log | 1,833 (85 to 117 on 39 of the 40 clients) | 2.1% |
| The same, main processes at nice 15 | 75 | 0 |
| With one server down, at nice 15 | 98 | 1.4% |
| With one server down, at nice 0 | 188 | 0 |

In the second row, one client machine had 38,198 timeouts within 14 s. We did not find the cause. No other request failed.
The fourth row's load continued 11 s into the fifth, so the rows don't isolate the priority.

A version load therefore **misses** 50 ms on these machines. The threads that load and replay now run at nice 10. On 6 busy
cores, that lowered the worst second's p99 from 59 and 65 ms to 40 and 39.

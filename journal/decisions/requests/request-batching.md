# Batching, shard reads and overload

**Problem.** With S shards, a batch sends 2(S - 1) messages, and its server answers as many. On a virtual machine, a
message that wakes a process runs with cold caches. At 8 shards and 40 requests per batch, a request cost 133 µs
(shared machine). Large batches are needed, but an unloaded request must take at most 2 ms, and p99 at most 50 ms.

Unless noted, figures are single 4 s runs on an idle 32-vCPU machine with a graph of 1M nodes.

## When to wait

A threshold on the arrival rate fails: one sequential client reaches thousands of requests per second, and waiting
only slows it. The batcher tries an interval when requests overlap. It reads the sockets at the interval's middle and
end, and keeps the interval while arrivals continue in the second part. Between those reads, no client wakes the process.

**Failure.** The first version compared the two counts. A busy process makes its first read late, so the second count was
small, and batching turned off under load: 8 requests per batch at 10,000 requests/s. It now compares rates.

## Interval and alignment

8 shards, 80,000 requests/s:

| | Request processes, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 10 ms | 64.7 | 19 | 28 |
| 20 ms | 56.1 | 35 | 54 |
| 20 ms, ending at multiples of the system time on all servers (chosen) | 56.9 | 25 | 43 |
| The same with a precise sleep instead of a 1 ms timer | 56.9 | 24 | 44 |

**Wrong guess:** that alignment saves CPU by merging wakeups. It only saves latency, because no read arrives while its
receiver is ranking. Clock skew removes that gain and nothing else.

## Slices

A batch was ranked in one call, so latency was the interval plus the whole batch, and under load each of the two rounds
also waited for the busiest peer's batch.

- **Shorten the interval when batches are slow** (commit d0fe948). It held p99 at 20 to 29 ms with one shard. With
  several it is unstable: a server with a short interval waits for peers with long ones, and shortens it further.
  16 shards at 120,000 requests/s cost 109 µs with a p99 of 78 ms, and 8 shards at 80,000 cost 75 µs with 98 ms. Removed.
- **Rank and send 64 requests at a time** (chosen, commit 1f4a364), answering peers in between. The oldest requests go
  first, so latency stays near one interval. Batches take turns by a lock, so that they finish in order.
  Those two cases fell to 83 µs with 36 ms, and 63 µs with 30 ms. At saturation, slices may cost more (16 shards: 85 µs
  against 71 per offered request, on different machines). The interval was then raised to 25 ms, not measured apart.
  When requests had become cheaper, slices grew to 128 requests (4% less CPU), and to 256 with one shard.

## Hedging

A read goes to a healthy replica, and to another after a refusal or the hedge delay, which was 30 ms and now
[follows the network](../../measurements/requests/network-tail.md). A peer is unhealthy while a read has been outstanding that long without any reply,
so a paused server is avoided exactly until it answers again, with no probes. A new connection is unhealthy until its first
reply, because a paused server still accepts connections. Replies say whether the replica's live state lags. Such a replica
is avoided, and its reply is used, which marks the response as degraded, only if no fresh one arrives within about 25 ms.

## Overload

[A later design](overload.md) replaced this one, and [another](slow-replicas.md) the choice of a replica.

A backlog may last 100 ms. After that, the oldest requests beyond one batch get 503, until none has for a second.
Without that second, the queue would refill after every drain.

A refusal still needs its `recv` and `send`: 18 to 22 µs over 4,000 connections (shared machine), against 35 to 55 for a
response. If a response costs s and a refusal r, twice the saturation rate leaves a goodput of (s - 2r) / (s - r). For 90%,
r must be under 9% of s. So the cheaper a response became, the further that target moved. Refusing more slowly doesn't
help an open-loop client, whose accepted requests then wait in the same sockets.

**Wrong guess:** that only a load balancer could fix this. Only the `recv` has to run on the event loop. One request
process with a capacity of 22,000 to 26,000 requests/s, on 6 cores of a busy machine, single 5 s runs:

| | Offered/s | Answered/s |
| --- | --: | --: |
| Before | 56,000 | 7,400 |
| A thread writes the 503s | 44,000 | 17,500; 20,000 with less ingest |
| And the process polls instead of re-registering its sockets | 44,000; 52,000 | 21,200; 19,100 (less ingest) |
| Pipelining clients, before | 80,000 | 15,700 |
| A 503 that must follow an earlier response waits for that batch, instead of going through Python | 60,000 | 55,000 |

The offered rates differ, so the rows only indicate each gain. Adding the sockets' epoll descriptor to the event loop takes
Linux time in proportion to the sockets, which was 9% of the profile. Of the remainder at 52,000/s, about a sixth went to
connections that the generator was still opening. The thread needs a spare core.

Clients that retry defeat this. With four attempts per request at 107% of the capacity, goodput held, but p50 was 733 ms.

## Connection bursts

5,000 connections to one request process at 20,000 requests/s. p99 of the worst second:

| Cause | Fix | Before | After |
| --- | --- | --: | --: |
| Only the first burst stalled. In a process with threads, each doubling of the descriptor table waits for an RCU grace period | Grow the table at startup | 579 ms | 33 ms |
| All the closed connections were handled in one iteration | 16 per iteration | 239 and 276 ms | 34 ms |

Accepting was never the problem. TLS connections don't use the direct sockets, so their closing is not paced.

## The whole line on 10M nodes

Two runs of `python -m benchmarks.serving_tail` (f4ef906 and a3bddc5), not three. docs/benchmarks.md has the table.

- **The version switch missed 50 ms in both,** with 51 and 65 ms in its second 10 s window. We did not profile it. The
  candidates are the replay, the etcd confirmation of each batch, and the release of the old version.
- **The pause missed in the first** (82 ms, and 53 ms through the library) and not in the second (38 ms). That does not show
  a fix: the second ran at 62% of the first's rate, because its machine lost CPU time to its host. The remaining replica
  answers all of its shard's reads, and may have been near saturation.
- Goodput at twice the capacity was 120% and 111% of it. Against the second run's best rate (167,200/s at 53 ms) it is 85%.
- On 6 saturated cores, with 2 shards, 100,000 nodes and no thread priorities, the switch had 246 ms, the kill 111 ms (83
  through the library) and the connection burst 51 ms.

# Where a request reads its lists

[Pruned lists](pruned-lists.md) and [requests without rounds](../requests/no-rounds.md) replaced the hot lists and rounds below.

## Problem

Release 0.4.0 sharded every list. A request waited for its batch, and then for the slowest of all shards. On separate machines that
left no slack below 50 ms ([full-load.md](../../measurements/cluster/full-load.md)), and tuning had stopped helping ([network-tail.md](../../measurements/requests/network-tail.md)).

One experiment showed what local reads could gain. With 2M nodes in a single shard, 32 servers of release 0.4.0 answered 250,000
requests/s with a p50 of 3.9 ms and a p99 of 20 ms. With 50M nodes in 16 shards, 64 servers took 18 and 59 ms.

## Designs compared with a model

Before building any design, we imitated each in a small C server. Its sockets, messages and disk reads were real. Instead of ranking, it
spun for 45 µs per request and returned a fixed response. It ran beside release 0.4.0 (2M nodes, 8 shards, 463,000 events/s) on 32
machines of 3 cores, at 250,000 requests/s. A run lasted about 10 s, without faults or publications. Times are ranges over the runs, in ms.

| The lists are | Routing clients, p50 / p99 | Least-busy clients, p50 / p99 | Runs |
| --- | --- | --- | --: |
| On all shards, read in batches (0.4.0 itself) | 17 to 23 / 42 to 67 | 25 to 31 / 69 to 107 | 9 |
| **In every server's memory (chosen)** | 4.5 / 19 to 29 | 11 to 14 / 39 to 58 | 3 and 6 |
| On every server's disk, 2 reads per request | 6 to 8 / 28 to 37 | 17 to 18 / 56 to 85 | 3 |
| Cached per session; 12% of the requests read all shards | 9 to 11 / 42 to 50 | 22 to 23 / 80 to 93 | 3 |
| On all shards, read without batches | 30 to 39 / 80 to 111 | Over 300 / over 1,400 | 3 |

The model answered peers only between its own batches, so it overstates the cost of remote reads. In one series with 4 shards, the
chosen design's p99 for least-busy clients was 98 to 361 ms, and we did not find the cause.

**Disk.** This was our first choice for the largest graphs, because it needs about 24 servers where sharded memory needs about 60
(derived). But a simulation gave about 7 reads per request even with a row cache. Submitted from the event loop, 7 reads collapsed to a
p99 of seconds in 2 of 3 runs. From a thread, five runs gave 30 to 39 ms, and a sixth collapsed during downloads. A buffered download
stalled reads for up to 0.3 s. With 90 days of history, each server would also download 819 GB per version, however many servers there are.

**A cache of remote rows.** The fan-out leaves p99 only if well under 1% of the requests need it. In a simulation of sessions, 7 to 12%
did at any cache size, even with a fifth of all lists replicated. A session's first request is 13% of all, and nearly always has a rare seed.

**Precomputed results per user.** The best 256 items per user, combined with the lists of the live seeds, lost 0.3% of recall@200 on
average over 22 graphs, and at most 2.1%. It lost for other reasons:

- It saves no memory. At 50M nodes a server would hold 6.2 GB per version, against 5.6 GB with all item lists (derived), because one
  shard's users touch half of all list bytes within 15 minutes, and those rows can't be evicted.
- 256 items don't serve other requests. Recall fell by 6 to 8 points at `count=1000`, and by 5.5 to 8.5 with a filter that keeps a tenth.
- `seed_items`, similar items and explanations would still need remote reads.

## A request for another shard's user

Least-busy clients of the model without ingest, in 8 shards. Each row from the fourth on adds to the one above it. p99 of each run, in ms:

| Server | Least busy server | Random server |
| --- | --- | --- |
| A fixed response without work | 19, 15, 23 | 42, 27 |
| No hop | 22, 21, 31 | 25 to 144 |
| A hop to a random replica | 56, 69, 54 | 172, 132 |
| Hedged at the 95th percentile | 44, 56, 80 | 63, 95 |
| Always the same replica first, so that messages share packets | 42, 38, 44 | 117, 48 |
| **A reply of 1.4 kB instead of 4.3 kB of JSON (chosen)** | 35, 42, 32 | |
| A wait of 1 ms for more messages | 46, 61, 46 | |

**Wrong guess:** a model of two independent hops had predicted 44 ms for a hedged hop to any replica. Packets cost CPU time on these
machines, so their number matters as much as the hop. With a random choice of server, the slowest machine sets p99 in every design.

[replicated-load.md](../../measurements/cluster/replicated-load.md) has the product's figures.

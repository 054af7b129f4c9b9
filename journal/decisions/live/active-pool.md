# The active pool and the live state

## Problem

Thirty million active users, of whom two million change every minute, must be user-to-user sources within a second.
Each one's latest event must stay eligible for 60 s, whatever other users do. Several processes read while one writes,
memory must stay bounded, and responses must not depend on the shard count.

## Options

| Option | Result |
| --- | --- |
| A ring buffer per cluster | Not built: one bot evicts everybody. |
| The newest entries of each shard's queue | Not built: equal responses need every shard to send a full queue. |
| A sequence lock per user record | Not built: a paused writer blocks the readers. |
| 16 queues per cluster, by user hash, with overflow blocks | Chosen. |

A request draws one block of 15 entries per stripe, so the total is the same for every shard count that divides 16.
Other shard counts split stripes and draw more. A user holds at most 4 entries. A full block first reuses entries
that are superseded or older than 60 s, then overflows; requests draw the overflow blocks in rotation. A stripe holds
127 to 1,023 users, by cluster count. Past that, the cluster's responses report degradation.

A user's live events are an append-only record in a ring buffer, copied when it is full or old. The ring evicts the
users who have been idle longest, which bounds the memory when builds fail. The first hash table had one bucket per
256 bytes of ring; a test showed that it evicted active users before the ring did, so it now has one per 128.

## Queues per shard, or the full pool on each server

`experiments/full-pool-per-server.patch` (against e02761c) makes every server apply every event. Three alternating
runs of `python -m benchmarks.engine --nodes 2000000 --seconds 6 --batch-size 128` on a shared machine, all shards counted:

| Shards | Design | µs per request | µs per event | Sum of medians at 1.85 events | Bytes per request |
| --: | --- | --- | --- | --: | --: |
| 8 | per shard | 22.4, 23.3, 23.3 | 1.6, 1.6, 1.7 | 26.3 | 4,590 |
| 8 | full pool | 14.1, 18.2, 18.9 | 7.4, 8.6, 9.7 | 34.2 | 3,190 |
| 16 | per shard | 21.6, 26.0, 25.9 | 2.0, 2.1, 2.2 | 29.8 | 5,120 |
| 16 | full pool | 14.0, 15.8, 19.0 | 15.1, 16.8, 19.9 | 46.9 | 3,440 |

Gathering costs 5 to 10 µs here, not the 1 µs that we guessed: short queues read five clusters on every shard.
The full pool still loses with one replica, before each server's reading of the whole log is counted.

## Weights of the live sources

Fused recall@20 / recall@200 in replay: untuned synthetic logs of 100,000 nodes, and deskdrop. Each row is one run.

| Variant | Steady | New trend | deskdrop |
| --- | --- | --- | --- |
| No live source | 0.156 / 0.399 | 0.122 / 0.311 | |
| Pool at weight 0.3 | 0.159 / 0.373 | 0.206 / 0.414 | |
| Pool at 0.1 | 0.161 / 0.397 | 0.139 / 0.425 | |
| Pool at 0.3, a known item's first entry at 1/4 | 0.160 / 0.393 | 0.210 / 0.433 | |
| Trending at 0.1, decayed by the graph's half-life of 37 days | | | 0.110 / 0.372 |
| Trending at 0.5, half-life 2.3 days | | | 0.314 / 0.519 |
| Trending at 30, half-life 2.3 days | | | 0.432 / 0.566 |
| **Chosen** | 0.158 / 0.400 | 0.205 / 0.455 | 0.411 / 0.522 |
| Chosen, without probe and first-level queues | 0.157 / 0.400 | 0.184 / 0.434 | 0.411 / 0.520 |
| Chosen, trending at 0.3 | 0.154 / 0.376 | 0.193 / 0.431 | 0.426 / 0.524 |

Live sources help with items that the version lacks, and hurt otherwise. So a known item's pool entry is written at
1/8 of the weight, the pool's weight is 0.08, and the trending weight of 0.1 grows with the share of traffic on new
items. An item needs more than one user to trend, which keeps one account out of everybody's fallback. The deskdrop
rows that score higher let a single user's item trend.

## Cost

`python -m benchmarks.active_pool` of release 0.4.0 simulates 16 minutes of 463,000 events/s from 30M active users in 16 shards. It counts
the writer, including page faults, but not the reading of the log.

| Measured shards | Cores for 16 shards | Slowest poll | Live memory of 16 shards | Evictions of active users |
| --: | --: | --: | --: | --: |
| 1 | 0.48 | 71 ms | 30.7 GB | 0 |
| 4 | 0.54 | 87 ms | 30.7 GB | 0 |

# Cluster codes and U2U2I

Cells are recall@20 / recall@200 in percent. `python -m benchmarks.codes` builds a synthetic log, applies one pool
window of live events, and predicts the next window for about 3,900 users that the graph knows. "Quiet" is 0.5 live
events per user (the log's own rate) and "busy" is 10 (near the brief's). Every figure is one run. CPU times come from a
machine whose cores were all busy; repeated measurements differed by up to a factor of two.

## Problem

U2U2I from codes should reach 90% of the recall of exact nearest neighbors over the active pool, at under a fifth of
the CPU of faiss IVF. The exact method sums squared similarities over all pool items of its 50 to 800 nearest active
users, and is credited with its best neighbor count. Its recall@200 was still rising at 800.

The first version had 64 users per cluster, and read the home cluster's queue and its top items at build time. On 1M
nodes it matched the exact recall@200 when quiet, but reached 15.1 / 25.4 against 18.8 / 35.5 (72%) when busy.

## Changes, in order (1M nodes, busy, cluster and pool weights 0.3)

| Change | U2U2I alone | Fused |
| --- | --- | --- |
| First version, on a tuned graph (exact: 20.0 / 37.4) | 16.0 / 26.8 | 18.9 / 39.4 |
| 256 users per cluster | 16.6 / 26.9 | 19.0 / 39.9 |
| A second-interest code | 17.3 / 28.5 | 19.1 / 39.6 |
| Queue entries of known items weigh a quarter | 17.9 / 35.7 | 18.8 / 41.0 |

**Known items.** A queue has 240 entries, and most items occur once. One entry outweighed three quarters of the cluster
list: the list alone had a recall@200 of 29.9, and adding the queue lowered it to 27.2. This hid the gain of every other
change. A new item has no other source, so it keeps its weight. The product applies the discount when it writes an
entry, before normalization, with a pool weight of 0.08. An eighth gave 88% of exact at recall@200 and 83% at
recall@20. A sixteenth, which we chose, gave 93% and 79% (on another seed, with later tuning).

**Second interest.** Exact neighbors share several of a user's topics, but a cluster covers one: the complete pool of
the true main topic reaches only 35.2. The last code is therefore the one nearest to the component of the embedding that
is orthogonal to the home centroid (one step of matching pursuit). A request reads 64 entries of its list, which is on
every server. Options, simulated with sparse matrices at 256 users per cluster:

| Lists and queues | Nearest codes | Matching pursuit |
| --- | --- | --- |
| 2 lists, home queue | 16.4 / 31.5 | **17.1 / 36.5** |
| 4 lists, home queue | 16.4 / 32.1 | 17.0 / 37.2 |
| Home list, 2 queues | 15.2 / 31.7 | 16.5 / 35.7 |
| No list, 4 queues | 11.2 / 24.2 | 13.8 / 28.0 |

On fixed splits it moves U2U2I's recall@200 from 12.1 to 15.7 on tiktok, 17.6 to 18.4 on tmall, 38.5 to 38.2 on gowalla
and 41.4 to 41.2 on movielens. Fused recall moves by at most 0.1.

**Cluster size**, U2U2I alone, before the other two changes:

| Users per cluster | 64 | 128 | 256 | 512 | 1,024 |
| --- | --- | --- | --- | --- | --- |
| Synthetic, 310,000 users | 16.0 / 26.8 | 16.5 / 26.9 | 16.6 / 26.9 | 15.9 / 26.0 | 12.7 / 23.8 |
| gowalla, 30,000 | 13.6 / 38.5 | 13.1 / 38.7 | 12.5 / 37.7 | 10.9 / 33.5 | 9.5 / 28.2 |
| tiktok, 9,000 | 5.4 / 12.1 | 5.5 / 15.5 | 5.9 / 18.9 | 6.1 / 21.6 | 6.1 / 24.2 |
| movielens, 600 | 9.9 / 41.4 | 9.2 / 40.8 | 7.6 / 35.2 | 6.6 / 31.1 | 6.6 / 31.1 |

The mean size is now half the square root of the user count, between 64 and 256.

## What each part gains and costs

| Part | Without | With | Cost |
| --- | --- | --- | --- |
| U2U2I, fused recall (1M nodes, busy) | 17.8 / 39.4 | 18.8 / 42.2 | 3 to 10 µs per request |
| Encoder training, U2U2I (same log size, before the last two changes) | 4.1 / 8.0 | 16.6 / 27.2 | 6 to 15 CPU-s with the codebooks; 7 to 15 CPU-s to encode and write serving files |
| The same, fused | 17.8 / 35.3 | 19.0 / 40.1 | |
| Encoder training, U2U2I on gowalla | 3.6 / 10.2 | 12.5 / 37.6 | 2 to 5 CPU-s |
| Balancing (capacity of 4 times the mean), U2U2I | 16.6 / 27.2 | 16.6 / 27.2 | One pass over the users. It bounds queues and changes no recall |

## Results with default settings

| Log | Active users | Codes | Queues only | Exact | Share of exact | Decayed popularity |
| --- | --- | --- | --- | --- | --- | --- |
| 1M nodes, seed 1, quiet | 74,000 | 15.0 / 33.8 | 12.0 / 23.8 | 15.0 / 23.7 | 99% / 143% | 2.8 / 7.0 |
| 1M nodes, seed 1, busy | 212,000 | 15.8 / 35.0 | 13.5 / 24.8 | 20.1 / 37.5 | 79% / 93% | 2.8 / 7.4 |
| 3M nodes, seed 2, quiet | 222,000 | 14.0 / 28.0 | 11.6 / 19.5 | 15.0 / 22.1 | 94% / 127% | 2.3 / 5.7 |
| 3M nodes, seed 2, busy | 636,000 | 14.0 / 29.4 | 12.3 / 20.3 | 18.7 / 33.6 | 75% / 87% | 2.1 / 5.4 |

"Codes" includes the cluster lists, which come from the history; the exact method reads only the pool. The target is met
when quiet. When busy it is missed at recall@20, and at recall@200 on the 3M-node log, whose build kept the untuned
ranking. A request reads about 500 entries, and the exact method all items of 800 users. No pair of fusion weights lifted
that log above 15.4 at recall@20 or 29.7 at recall@200.

| Log | Codes: request and 1.85 events | Cheapest IVF at 90% of exact recall@200 | Ratio | IVF, 400 neighbors, 8 probes | Ratio |
| --- | --- | --- | --- | --- | --- |
| 1M, quiet | 8.8 µs | 23 µs | 0.39 | 72 µs | 0.12 |
| 1M, busy | 9.3 µs | 91 µs | 0.10 | 91 µs | 0.10 |
| 3M, quiet | 9.0 µs | 27 µs | 0.33 | 160 µs | 0.06 |
| 3M, busy | 12.8 µs | 42 µs | 0.30 | 99 µs | 0.13 |

The 1M-node runs used a coarser grid of IVF settings, so their cheapest one may be too high. The IVF time is the search
alone, without inserts, expiry, scoring, exclusion and selection; ours is a whole request without JSON. Against the
cheapest search the fifth is missed in three of four cases. A pool of 30M users was not measured.

## Trend latency

`python -m benchmarks.trend_latency --nodes 100000`: 2 shards with 2 replicas, a busy pool, 500 trials per row, polls every
20 ms. A trial ends when another user of the engagers' cluster gets the item in a default response.

| Engagers | p50 | p99 | Absent after 3 s |
| --- | --- | --- | --- |
| 1 | 120 ms | 215 ms | 3 |
| 2 | 112 ms | 214 ms | 0 |
| 3 | 119 ms | 217 ms | 0 |

With the discount of a quarter after normalization, one engager's item was absent in 31 of 300 trials.

## Wrong guesses and rejected options

- Light users' items seemed to dilute the cluster lists. Equal weights up to degree 64 add 2.4% to U2U2I's synthetic
  recall@200, and adding half of a list's mean weight to every entry up to 5.5% more. Together they lower gowalla's fused
  recall@20 from 18.38 to 18.22, so both are out. They are the next thing to try for large graphs.
- Lists of 300 items, 256 history entries per member and a tripled learning rate each changed recall by under 1%.
- Temperatures of 0.1 and 0.4 lose 4% of U2U2I's recall@200 on gowalla against 0.2, and gain 4% and 10% on tiktok.
- 32,768 anchors beat 131,072 on 1M nodes by 2%. To imitate 50M nodes, we divided the anchors, records, batches and
  quantizer sample by 50 on that log: recall@200 is 34.4 at today's limits (35.7 undivided), 30.9 with half the anchors
  and batches, and 23.2 with a quarter of the anchors. So the limit stays, and graphs far above 50M nodes need a larger one.
- 400 batches instead of 1,200 lose 1% on gowalla and gain 15% on tiktok, so the batch count now grows with the anchors.
- The live events of PageRank user neighbors were not tried: they cost one user lookup per neighbor.

# Samples that keep the answer

## Problem
Our PageRank check used the sampled graph as its reference, so it could not see what sampling lost. A review against the
joins without sampling found four faults in release 0.4.0, with the large budgets:

- An item with 10M engagers kept 27% of the exact list's held-out recall. A target that was drawn once and has one engager
  scored 1, and a target that shares 200,000 engagers 0.53. Visitors with one item also used up the sample.
- U-U read a user's 12 rarest items, and kept 34% of the exact top 32's weight on the grocery log.
- Samples hashed node indexes. 100 unrelated events changed 49% of the similar users on the Globo log.
- Identical users overflowed into clusters chosen by hash.

`python -m benchmarks.build_accuracy` now compares with references without sampling. Each figure is one run.

## I-I
Share of the exact list's held-out recall, at 10,000 / 1M engagers:

| | `popularity_exponent` 0.3 | 0.5 |
| --- | --- | --- |
| 1,024 engagers | 0.904 / 0.530 | 0.745 / 0.000 |
| A target's first term is not extrapolated | 0.933 / 0.895 | 0.890 / 0.834 |
| The sample grows as a square root, to 32,768 | 0.981 / 0.995 | 0.941 / 0.963 |
| Both (chosen) | 0.981 / 0.995 | 0.956 / 0.992 |

Growth alone is enough at the default exponent, but it ends at 1M engagers to bound a task's memory. The first-term rule
has no such limit. The review proposed to cap each target's popularity factor, and measured 0.92 to 0.97. We didn't build
that: an operand entry now holds the product of that factor, the event weight and the decay, so a cap would erase the other two.

## U-U
Share of the exact top 32's weight, in a prototype with 300 users drawn by activity. In "planted", each user has 100 of a
group's 150 items and 200 rare ones. An empty cell was not run.

| Items and estimator | Terms | Grocery | Gowalla | Tmall | KuaiRand | Globo | Planted |
| --- | --: | --: | --: | --: | --: | --: | --: |
| The 12 rarest | 288 | 0.41 | 0.79 | 0.68 | 0.73 | | |
| The rarest | 1,024 | 0.68 | 0.94 | 0.83 | 0.83 | 0.75 | 0.11 |
| The rarest, with the prior | 1,024 | 0.81 | 0.95 | 0.84 | 0.85 | 0.75 | 0.11 |
| Priority sample | 1,024 | 0.61 | 0.91 | 0.75 | 0.81 | 0.74 | 0.98 |
| With the prior | 1,024 | 0.78 | 0.92 | 0.77 | 0.83 | 0.73 | 0.98 |
| And repeated terms extrapolated to the power 0.3 | 1,024 | 0.79 | 0.92 | 0.77 | 0.83 | 0.73 | 0.98 |
| Priority sample, scaled by the ratio of the two degrees | 1,024 | 0.77 | 0.92 | 0.72 | 0.80 | 0.60 | 0.98 |
| The product (1,000 users), at most 128 windows | 1,280 | 0.80 | 0.94 | 0.79 | 0.84 | 0.81 | |
| The product, 10 terms per item from 128 items (chosen) | 1,280+ | 0.87 | 0.95 | 0.79 | 0.84 | 0.81 | |

The prior is the weight that a candidate would get from the unread items if histories were independent. Without it, most
candidates have one term, and the shortest history wins. The prior is inversely proportional to the log's size, so a dense
community inside a huge sparse log gains little from it.

The rarest items are slightly better on real logs, but fail completely once they fill the budget. We expected the unbiased
estimator to help, and it lowered Tmall from 0.80 to 0.68 (uniform users, windows of 48). Rescoring candidates on their
histories kept 0.77 to 0.92 in the review. We didn't build it, because it needs a remote read per candidate.

Windows of 96 instead of 24 made hubs: the most frequent user of the hub test was in 4,678 lists, and the limit is 3,000.
Doubling the engagers in a large item's windows fixed that.

## Clusters
2,000 users, and 3,000 visitors whose only item is a promotion. The users who get it in their U2U2I top 10:

| Change (cumulative) | Users |
| --- | --: |
| Overflow by hash | 2,000 |
| Overflow only into clusters with at least half of the best score | 64 |
| No second interest below a cosine of 0.25 | 0 |

The second change leaves U2U2I's recall@200 on 500,000 generated nodes at 32.2% (32.0% without, 32.6% in 0.4.0). Capacity
is no longer hard. The largest cluster has 5.4 times the mean size on REES46, 4.1 on Globo and 3.1 on 1M generated nodes. A
queue that overflows reports `pool_degraded`. Spare clusters would restore the limit, for up to a quarter more queue memory;
we didn't build them.

## Cost
CPU-µs per node on 10M nodes, in two simultaneous runs:

| | `aggregate` | `index` | `sample` | `item-edges` | `user-edges` | All stages | A second pair |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 0.4.0 | 8.6 | 1.4 | 2.6 | 11.1 | 1.3 | 44.4 | 44.8 |
| With these changes, [the new weights](../../decisions/build/edge-weights.md) and trend counts | 9.6 | 1.9 | 4.1 | 11.4 | 3.7 | 50.4 | 50.4 |

That includes two savings: sort keys that share passes, and one read of the encoder per task. Alternating runs gave ratios
of 1.20 and 1.19 before them, and 1.48 after. The machine's load fell during that last pair, in which PageRank also differed
by a factor of 1.4. On a local cluster with 1M nodes, traffic between workers grew from 4,786 to 5,582 bytes per node.

## Left
Users with 100 or more items keep only 39 to 68% of the exact PageRank mass, although their edges keep most of the weight.
PageRank gives almost nothing to the 33rd most similar user, however close to the 32nd. Items below 1,024 engagers are not
sampled, and lose their 1 to 15% to the segments of 64 items, the history cap and the beam.

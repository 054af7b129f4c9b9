# An encoder that grows with the graph

Every figure is one run on a busy machine, unless it says otherwise.

## Problem

On separate machines, the share of next events among U2U2I's 200 candidates fell by 14% from 2M to 50M nodes, while U2I2I's stayed
level. `python -m benchmarks.encoder scale` reproduces that without live events: 0.413 at 2M nodes and 0.377 at 10M. The synthetic
log has one topic per 2,500 nodes, so 50M nodes have 20,000 topics. The encoder trained on 15 edges per topic there.

## Finding the cause

A build of 50M nodes didn't fit. So we joined disjoint copies of a built graph's PageRank lists, trained the real encoder and quantizer on
them, and estimated the hit rate from the true topics of each cluster's members. A trial took under a minute. Five copies of 2M nodes score
0.344, and a real graph of 10M nodes 0.342. The "oracle" table gives all anchors of a topic one random vector.

| Estimated hit rate | 2M | 5 × 2M | 25 × 2M |
| --- | --- | --- | --- |
| Release 0.4.0's encoder | 0.376 | 0.344 | 0.311 |
| 5 times the batches (at 25 × 2M, also the edges) | | 0.352 | 0.324 |
| The same with 5 times the anchors | | | 0.319 |
| Oracle | 0.408 | 0.391 | 0.349 |
| Oracle, 600,000 anchors | | | 0.373 |
| Oracle, beam of 12 instead of 3 | | | 0.365 |
| Oracle, 4 times the quantizer's sample | | | 0.353 |

The obvious guess, that only the limits were too small, was wrong: scaling all of them recovers an eighth of the loss. There are three causes.

1. Gradient descent from random rows needs many visits per row, and is far from the oracle even at 2M nodes. At 5 × 2M, a learning rate of 4,
   temperatures of 0.1 and 0.4, batches of 64 and single edge types gave 0.335 to 0.351.
2. With 131,072 anchors, 5% of the users at 50M nodes have no embedding.
3. A first-level centroid averages 40 topics there, so a beam of 3 often misses the nearest cluster.

## Propagation

One step embeds every sampled node, and replaces each anchor's row by the sum of its nodes' embeddings. It updates all rows for two sparse
products. Three steps reach the oracle at 5 × 2M (0.393), in the time that gradient descent took. Propagating over the anchors' own
lists does as well, but needs another fetch. The old 1,200 batches afterwards lower that variant to 0.361, and 400 at a learning rate of 0.3 only to 0.389.

Real graphs are better connected, so rows collapse unless each step whitens. U2U2I's recall@200 in percent on the fixed splits:

| Table | gowalla | tmall | deskdrop | tiktok | movielens |
| --- | --- | --- | --- | --- | --- |
| Gradient descent only | 39.2 | 16.5 | 41.1 | 14.0 | 41.3 |
| 3 steps | 37.6 | 15.9 | 34.5 | 18.0 | 40.4 |
| 3 steps, whitened | 40.0 | 19.6 | 36.0 | 15.5 | 39.1 |
| Also centered | 39.9 | 19.4 | 34.7 | 15.4 | 39.5 |
| The same with 8 steps | 39.1 | 19.9 | 36.0 | 16.3 | 39.2 |
| 3 centered steps, frequent rows scaled down | 40.4 | 19.2 | 36.8 | 15.5 | 39.2 |
| **3 whitened steps, then 400 batches** | 41.3 | 18.2 | 41.0 | 14.1 | 40.1 |

Gradient descent stays because deskdrop loses an eighth without it. Fused recall@20 / recall@200, before and after:

| gowalla | tmall | deskdrop, 6 seeds | tiktok, 6 seeds | movielens, 6 seeds |
| --- | --- | --- | --- | --- |
| 18.74 / 48.36 | 15.41 / 40.00 | 31.03 / 67.35 | 9.98 / 31.82 | 14.65 / 48.94 |
| 18.75 / 48.46 | 15.45 / 40.08 | 31.19 / 67.50 | 9.96 / 31.79 | 14.71 / 48.93 |

A single run on deskdrop showed a fall from 31.15 to 30.71. The six seeds range from 30.79 to 31.42.

## Sizes

On 5 × 10M nodes, with propagation alone, 700,000 edges, 500,000 anchors and a beam of 12, the estimate is 0.381 (0.4.0's encoder: 0.307).
A beam of 3 gives 0.366, and one of 24 gives 0.384. Twice the anchors, twice the edges, three times the quantizer's sample and five steps
each add at most 0.003, so we took none of them.

## Result on built graphs

| Hit rate, 30,000 events | 2M | 10M | 25M |
| --- | --- | --- | --- |
| Before | 0.413 | 0.377 | 0.357 |
| Propagation | | | 0.403 |
| And a beam that grows | | | 0.419 |
| And edges and anchors that grow | 0.445 | 0.431 | 0.428 |

For lack of disk, the run at 25M nodes wrote no serving files: it ran the product's edge, model and code functions, and merged the two cluster
lists in NumPy. At 2M nodes that method matches the engine within 0.0001. We did not build 50M nodes. The estimate for 5 × 10M nodes is
0.383, against 0.384 for 10M and 0.405 for 2M. That is 5.5% below 2M, but the estimate also overstates the loss at 10M (5.1% against the measured 3.2%).

Simultaneous builds of 10M nodes took 489 CPU-s before and 496 after. `encode` rose from 58 to 68 s with the wider beam. The training stages fell from
22 to 17 s, because they no longer compute user neighbors for the default encoder. Anchors stop growing at about 46M items with the default
`build.task_memory`, and the beam at 8M users.

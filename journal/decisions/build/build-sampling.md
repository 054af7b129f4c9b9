# Sampling before the joins

[Samples that keep the answer](../../measurements/build/sampling-accuracy.md) later changed the sample sizes and the choice of windows.

## Problem
Both joins cost the sum of the squared degrees of their key. With hash partitions every term is also a network read, so one term costs about 10 ns of CPU and 5 bytes. A cap of 256 to 512 items per user still leaves about 1,000 terms per node, which is half of the network budget.

## Design
- **I-I pairs items only within a segment** of a user's time-ordered history: at most 64 entries in a large graph, 1,024 in a small one. An engagement then costs at most 64 terms, and a user with 900 items keeps all of them in the graph. The synthetic log has about 535 terms per node. The price is that pairs across a segment boundary are lost.
- **U-U reads one window** of about 24 engagers from each of a user's 12 rarest items.
- **Engagements are sampled on the users' side,** by a hash of (user, item). That needs true degrees first, so the `index` stage replies with each item's degree and index. The item with 10M engagers sends 156,000 of them to its partition, and about 1,024 enter the I-I join.
- **Budgets depend on size** (`graph/budgets.py`). Small datasets need lists of 300 to 500 neighbors and can afford them: gowalla takes 1,297 bytes of serving files per node, the 50M-node graph 342.

## Hubs in the user lists
The test graph has 150,000 users, all of whom engaged with one item, and one crawler with 10,000 items. The limit is 3,000 lists.

| Change (cumulative) | Lists that hold the most frequent user |
| --- | --- |
| Rotated windows only | 100,133 |
| No I-U edges from items above 2,048 engagers | 6,155 |
| Window pool of `sqrt(1024 * degree)` engagers, and readers use a window other than their own | 6,157 |
| No edge into a user above the history cap | under the limit |

Rotated windows alone were not enough on a typed graph: the viral item's 32 I-U edges are two steps from all of its engagers. The third row was a wrong guess. I blamed the number of readers per window, and the hub was the crawler. The change stayed for another reason: with users reading their own window, each window was a closed clique, and the shortest list had 8 users.

On the synthetic log with 2M nodes (`python -m benchmarks.build_stages`), the most frequent user is in 0.05% of the lists, every user has neighbors, and the viral item has a full list of 160. With and without the viral item and the bots, the build takes 55.7 and 56.6 CPU-µs per node and peaks at 863 and 875 MiB (one pair of simultaneous runs).

## Peers
`python -m benchmarks.build_peers`, 2M nodes and 32M events without bots, one run on a busy machine:

| | CPU-s | Relative |
| --- | --- | --- |
| Our sampling and I-I stages | 33 | 0.10 |
| Our whole build | 123 | 0.37 |
| implicit cosine item-kNN, K = 100 | 338 | 1 |
| DuckDB self-join, extrapolated from 1% and 4% of the sources | 1,791 | 5.3 |

Three later runs on 5 cores of a shared machine: implicit took 222, 238 and 229 CPU-s. Relative to it, sampling and I-I took 0.12, 0.11 and 0.15, the whole build 0.46, 0.47 and 0.55, and DuckDB 5.6, 6.4 and 4.5.

The peers compute the unsampled product, and 100 neighbors for every item. We keep 40 to 160 by degree. So the ratio measures sampling at least as much as kernel speed.

## Not measured
The recall cost of the large budgets on a real log. The real datasets that we have are all small enough for the generous ones.

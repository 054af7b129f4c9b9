# The pruned product

The decoding loops and the thresholds are superseded by [the build's kernels](build-kernels.md).

## Problem

`item-edges` was the costliest stage of a steady-state build, at about 860 CPU-ns per event. Every term of the I-I product probed a hash
table and became a candidate, although most of a source's columns have one term, and few of them are kept.

## Design

A first pass adds each term to a bucket, without a key. A bucket's sum bounds the sum of each of its columns. A vectorized search finds a
threshold that 1.6 buckets per kept column reach, and only those buckets' terms enter the hash table. If fewer than `cap` exact sums reach
the threshold, it is lowered. A column's terms are added in the same order as before, so the lists are identical.

A source is pruned if it has over 6 terms per kept column, and no more terms than the product has columns. Others take one pass, as before.

## Options

CPU-ns per 4 bytes of referenced rows, on blocks captured from builds. Each figure is the best of 7 alternating calls on a busy machine, and
each row has its own baseline. All outputs were compared. The steady-state build had 1M nodes and 51M events.

| Kernel | Steady-state I-I | Its U-U | I-I with 16 events per node, 2M nodes | I-I of 100,000 nodes |
| --- | --- | --- | --- | --- |
| One decoder for both paths, which always fills a buffer of terms (best of 3) | | | 9.3 to 6.5 | 5.3 to **6.7** |
| One inlined function that decodes an entry for both paths, and at most 131,072 pruned terms | 10.7 to 6.7 | 6.3 to 5.7 | 8.6 to 7.2 | 5.8 to 6.1 |
| **Short separate loops for pruned sources, and no such limit** | **7.5 to 3.9**, and 10.0 to 4.0 | 6.8 to 5.7, and 6.0 to 5.0 | 7.3 to 5.0, and 6.7 to 5.3 | 4.8 to 4.4, and 6.1 to 5.3 |

- The shared decoders were shorter, but cost the unpruned sources 10 to 25%, or lost half of the gain. So the entry format is read in two loops.
- **Wrong guess:** that few terms belong to sources with over 100,000 of them. Not pruning those gave back most of the gain (9.8 against 6.7).
- Thresholds of 12 and 24 terms per kept column, and one bucket per term, were within the noise.
- PageRank's sources have too few terms to be pruned. Its kernel took 5.5 ms per block, against 6.3 before.

[The steady-state build](../../measurements/build/steady-state-build.md) has the times of whole stages.

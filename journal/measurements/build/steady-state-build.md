# A steady-state build, against release 0.5.1

The target is 40% of 0.5.1's CPU time, and 170 written bytes per event. **Both are missed: 78%, and 194 bytes from 228.**

## CPU time by stage

`python -m benchmarks.build_steady DIRECTORY --threads 12`: 1M nodes, 51M events in the graph, and two hours of new events, in one process and
without tuning. Release 0.5.1 and commit 3d0c8694 ran alternately on an otherwise idle machine of 32 cores. CPU-ns per event:

| Stage | Release 0.5.1 | After | Change |
| --- | --- | --- | --- |
| `merge` | 495, 415, 457 | 222, 219, 228 | [Linear merges](../../decisions/build/aggregate-merges.md) |
| `aggregate` | 583, 512, 482 | 482, 386, 408 | The same entry's gathers and packing |
| `index` | 69, 75, 82 | 71, 68, 76 | |
| `sample` | 342, 276, 299 | 263, 314, 285 | Within the noise |
| `item-edges` | 788, 664, 1,069 | 485, 588, 595 | [The pruned product](../../decisions/build/pruned-product.md) |
| `user-edges` | 180, 167, 212 | 142, 159, 172 | The same |
| `pagerank` | 207, 198, 237 | 147, 147, 172 | Without the items' user neighbors |
| `lists`, and now `item-lists` | 74, 77, 84 | 95, 105, 114 | Item lists are pruned in their own stage |
| `encode` | 246, 259, 292 | 269, 308, 359 | Slower. It has the new ID tables; we did not isolate the cause. |
| **All stages** | **3,131, 2,790, 3,380** | **2,322, 2,435, 2,612** | |

The merges, the product and the gathers change no output: the serving files of this build had the same checksum before and after
the merges and gathers, and the product was compared on captured blocks. With 4 threads on a busy machine, single runs took 2,839 ns for
0.5.1, and 2,086 and 2,128 before the changes to `pagerank` and the lists.

One copy of all files takes 97.0 bytes per event, from 114.2. The items' user neighbors were 4.2 of the difference, and most of the rest is the shorter history rows.

## With transfers

`benchmarks.build_network LOG --workers 4 --threads 4 --rate 4e9 --task-memory 1GiB`, in the same alternating runs: a cluster's second build of 1M
nodes and 16M events, with TLS, a broadcast, and links that limit nothing.

| | Release 0.5.1 | After |
| --- | --- | --- |
| All stages, s | 17.8, 19.5, 18.0 | 13.9, 15.3, 15.6 |
| The three products, s | 6.4, 6.5, 6.2 | 4.3, 4.5, 4.9 |
| Workers' CPU-s | 96, 101, 94 | 82, 93, 94 |
| Of that, their event loops' | 24, 25, 24 | 5, 6, 6 |
| Sent by `pagerank`, MB | 2,030 | 1,490 |

[The transfers' entry](../../decisions/build/build-transfers.md) has the runs on slow links.

## The items' user neighbors

No response reads them, and neither does the default encoder. `coengage export` now computes them from the exported edges, and gets the same
files. It uses the list budget of its own release. Embeddings and the other three neighbor tables are still written: later stages of the same
partition read those lists, so dropping them needs `pagerank`, `lists` and `encode` in one task.

## What stands in the way

No stage has over a quarter of the time any more. Reaching 40% needs keyed events for `merge`, `aggregate` and `index`, fused loops in `sample`,
and a cheaper `encode`. Reaching 170 bytes needs the fused stages, or one copy of the shuffles' 28 bytes.

# A steady-state build, against release 0.5.1

The target is 40% of 0.5.1's CPU time, and 170 written bytes per event. **The CPU time is missed, at 56% on an idle EPYC, and later at 42% on a busy Xeon. The bytes are met: 130, from 228.**

## CPU time by stage

`python -m benchmarks.build_steady DIRECTORY --threads 12`: 1M nodes, 51M events in the graph, and two hours of new events, in one process and
without tuning. Release 0.5.1 and commit a22d65e0 ran alternately on an otherwise idle AMD EPYC of 32 cores, with AVX2. Both read aggregates that 0.5.1 wrote.
The release ran the same script, without its import of `has_single_copy`. CPU-ns per event:

| Stage | Release 0.5.1 | After | Share of the medians | Roofline |
| --- | --- | --- | --: | --: |
| `merge` | 484, 449, 449 | 163, 155, 159 | 35% | 11 |
| `aggregate` | 531, 493, 535 | 215, 202, 204 | 38% | 23 |
| `index` | 84, 81, 77 | 70, 64, 65 | 80% | 11 |
| `sample` | 304, 297, 303 | 142, 145, 145 | 48% | 23 |
| `item-edges` | 799, 783, 672 | 399, 379, 404 | 51% | 68 |
| `user-edges` | 191, 171, 168 | 132, 126, 125 | 73% | 17 |
| `pagerank`, with `lists` or `item-lists` | 296, 290, 274 | 213, 215, 211 | 73% | 29 |
| `encode`, with the ID tables | 246, 272, 251 | 205, 201, 201 | 80% | |
| Training, `clusters` and the rest | 141, 146, 148 | 162, 149, 148 | 102% | |
| **All stages** | **3,076, 2,981, 2,877** | **1,701, 1,636, 1,662** | **56%** | |

The roofline multiplies counted work at the reference load by one core's measured costs: 0.12 ns per copied byte, 0.44 per written byte, 7 per prefetched miss,
0.75 per cached update and 12 per sorted word. It assumes keyed events, and another CPU. The stages take 6 to 14 times as long.
`encode` and training have none here, because their work per event depends on the graph's size.

Commit 3d0c8694 took 78%, after [linear merges](../../decisions/build/aggregate-merges.md) and [the pruned product](../../decisions/build/pruned-product.md).
Commit 65c9dc09 took 60% (1,946, 1,792 and 1,880 ns against 3,560, 3,151 and 3,120), before the changes for CPUs without AVX-512.
[The kernels' entry](../../decisions/build/build-kernels.md) has each change, and the recall. A single pair of runs on an overloaded Xeon with AVX-512 gave 45%.
`codebooks` rose from 9 to 26 ns with the new k-means, whose calls are too small in this graph.

With [the later changes](../../decisions/build/large-build-costs.md), and 4 threads of a Xeon with AVX-512 at load averages of 40 to 85, alternating runs took 2,730, 2,668 and 2,695 ns
against 6,137, 6,378 and 6,368: 42%. Most of the difference from 56% is the machine. The EPYC's runs were not repeated.

The bytes count all copies that a cluster writes. The files of a build take at most 87 bytes per event at one time, from 149.

## `Recommender.fit`

`python -m benchmarks.fit DIRECTORY --events N`: from a Parquet file, with tuning, in a new process. Release 0.5.1 and commit 7e22efa5 ran alternately on a
Xeon whose load was 70 to 160 on 32 cores, so only the CPU times can be compared. implicit's item-kNN computes only item lists, and tunes nothing.

| CPU-s | Release 0.5.1 | After | implicit's item-kNN |
| --- | --- | --- | --- |
| 99,000 events | 42, 42, 42 | **45, 45, 45** | 0.8, 0.8, 0.9 |
| 49M events | 434, 430 | 259 (one run) | 525 (one run) |
| 99,000 events with an empty kernel cache, one simultaneous run | 329 | **609** | |

A later series on the same busy machine, with the large log on 6 cores:

| Seconds, and CPU-s | Release 0.5.1 | After | implicit's item-kNN |
| --- | --- | --- | --- |
| 99,000 events, four alternating runs | 24 to 26, and 52 to 55 | **30 to 37, and 62 to 66** | 0.8 to 1.1, and 2.7 to 3.9 |
| 49M events, one run | 156, and 523 | 99, and 296 | 134, and 625 |

A small fit has become slower. In a profile, products took a quarter of its samples, and ranking the trials' queries a sixth.
The build's kernels account for 5 s of the longer compilation. We did not divide the rest among the request and live kernels.

## With transfers

`benchmarks.build_network LOG --workers 4 --threads 4 --rate 4e9 --task-memory 1GiB`, with commit 3d0c8694: a cluster's second build of 1M
nodes and 16M events, with TLS, a broadcast, and links that limit nothing.

| | Release 0.5.1 | After |
| --- | --- | --- |
| All stages, s | 17.8, 19.5, 18.0 | 13.9, 15.3, 15.6 |
| The three products, s | 6.4, 6.5, 6.2 | 4.3, 4.5, 4.9 |
| Workers' CPU-s | 96, 101, 94 | 82, 93, 94 |
| Of that, their event loops' | 24, 25, 24 | 5, 6, 6 |
| Sent by `pagerank`, MB | 2,030 | 1,490 |

[The transfers' entry](../../decisions/build/build-transfers.md) has the runs on slow links.

## Slow and lost workers

`benchmarks.build --nodes 3000000 --workers 16 --threads 2 --no-tune --runs 4 --fault slow --fault pause`, on an idle EPYC of 32 cores. The fault starts with `item-edges`.

| Worker | Seconds from the request until the version is served | Median, over the faultless one | Target |
| --- | --- | --: | --: |
| No fault | 19.8, 26.1, 20.2, after a first build of 29.5 | | |
| It runs a tenth of the time | 23.9, 27.8, 22.6, 23.2 | **17%** | 15% |
| It is paused until the end | 25.0, 22.7, 29.2, 24.4 | 22% | 50% |

The faultless builds differ by more than the miss. In the last series, either fault added about 3 s to `item-edges`, which included the repetition of four tasks of three stages.

## What stands in the way

The three products take a third of the time, and no other function has over 5%. Keyed events would save about 7 points of the missing 16.
The others need fewer terms in the products, and so a check of recall at scale. [The kernels' entry](../../decisions/build/build-kernels.md#what-remains) lists the rest.

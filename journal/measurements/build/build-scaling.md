# Scaling a build from 16 to 64 workers

## Problem
50M nodes took 283 s on 16 workers and 212 s on 64 ([build-partitions.md](../../decisions/build/build-partitions.md)). The target is a ratio of 3, with no task slower than twice its stage's median. If a part S of the 16-worker time does not scale, that ratio needs S below a ninth of it. Log reads, training and publication were 96 s on 64 workers.

## Machines
Commit 01c2f96. Workers have 4 cores and 16 GiB. Cluster A has 5 storage nodes of 8 cores and 16 single-replica shards on servers of 2 cores. Cluster B has the same layout with 4 cores everywhere. They ran at the same time, and A took over B's machines for its 64 workers. Neither served requests. A worker's disk had 23 GB free, so a script deleted the previous version's files from it when a build began. Commands: `python -m benchmarks.build_remote`.

Plain TCP from every machine to all others (`experiments/all_to_all.py`) moved a median of 236 MB/s each way on 16 machines, and 223 on 64. The network tunnel runs on the machine's own cores.

## Changes
The figures before a change come from the earlier run, on other machines, unless the row says otherwise. Bytes compare exactly, seconds only roughly.

| Change | Its own gain at 50M nodes |
| --- | --- |
| Bit-packed shuffles and histories (`graph/bit_packing.py`) | `aggregate` 22 to 8.6 GB, `index` 20 to 7.3 GB |
| The same in `sample`, which now also writes an item index table instead of a second copy of the histories | 38 to 13.6 GB. The smaller operand entries of [build-row-reads.md](../../decisions/build/build-row-reads.md) are under 1 GB of that |
| From 8M nodes, training runs during PageRank, and computes its sample's lists itself. The output is identical | On 16 workers, `encode` no longer waits for training. On 64 it waits 2 to 3 s. At 5M nodes, without this, it waits 5 s. Training's reads are 2.7 GB |
| The 32 MB encoder is split into pieces with different holders | `encode` on 64 workers 20 to 7.2 s. Not isolated: that stage also stopped writing the lists |
| `common` runs beside `encode` | Hides its 4 to 6 s |
| `clusters` tasks get equal shares of the terms, at 6 bytes per term instead of 12 | The stage takes 1.8 s on 64 workers, with a skew of 1.3. Not isolated |
| Servers prefetch the files of finished stages | Consecutive builds on A: publication 27.1 to 17.8 s, but `encode` and `clusters` 19.8 to 23.1 s |
| The log is read from 5 storage nodes in turn, and is 5.8 GB | `aggregate` on 64 workers 38 to 8.7 s |

The prefetch comparison was an accident. The servers' side had a test, but the controller never announced any file. I saw that in a server's flat disk usage, and patched A's controller after two builds. All of B's runs lack the prefetch. An end-to-end test now covers it.

## Results
| Cluster | Nodes | Workers | Variant | Seconds | CPU-µs per node | kB per node | Peak private memory of the median / largest worker, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 50M | 16 | No outliers, no prefetch, first large build | 209.8 | 107 | 5.8 | 2,878 / 3,044 |
| A | 50M | 16 | No outliers, no prefetch | 175.4 | 91 | 5.6 | 2,937 / 3,439 |
| A | 50M | 16 | No outliers; 4 s are a controller restart | 176.5 | 93 | 5.7 | 2,976 / 3,580 |
| A | 50M | 16 | | 180.4 | 95 | 5.7 | 3,069 / 3,577 |
| A | 50M | 16 | | 172.8 | 89 | 5.8 | 3,236 / 3,658 |
| A | 50M | 16 | `task_memory` 512MiB, so 512 partitions; new processes | 265.3 | 124 | 7.9 | 1,829 / 2,129 |
| A | 50M | 64 | New processes | 102.8 | 124 | 7.9 | 3,452 / 4,141 |
| A | 50M | 64 | | 93.4 | 107 | 8.0 | 3,766 / 4,394 |
| A | 50M | 64 | A profiler on one worker | 103.1 | 120 | 7.8 | 3,562 / 4,112 |
| B | 5M | 16 | First large build | 39.8 | 117 | 5.5 | 1,092 / 1,270 |
| B | 5M | 16 | | 33.9, 34.4, 31.9 | 99, 100, 95 | 5.5 to 5.9 | 1,228 / 1,693 |
| B | 5M | 4 | | 57.5 | 87 | 4.2 | 1,482 / 1,711 |
| B | 10M | 16 | First large build | 59.7 | 112 | 5.7 | 1,214 / 1,476 |
| B | 50M | 16 | First large build | 199.0 | 108 | 5.6 | 2,896 / 3,364 |
| B | 50M | 16 | A worker killed, paused, ten times slower | 203.3, 190.8, 186.3 | 100, 94, 92 | 5.7 to 5.8 | 3,106 / 3,427 |

- **64 workers are 1.7 to 1.9 times faster than 16. The target is missed.** Their output has the same checksum.
- CPU per node does not grow from 5M to 50M nodes: 117 and 108 µs for first builds on the same machines.
- The outliers are the viral item and the bots, 1.5% of the events. Against 172.5 s, they add 4.6% and 0.2%. The largest worker's peak grows by 0 and 2%, the median worker's by 3 and 9%. Workers keep freed memory, so the median also rose with each build without outliers. With mapped files, both peaks grow by under 5%.
- The viral item has a full list of 160. One user of 15.5M has no user neighbor, and the most frequent user is in 0.002% of the lists.
- A quarter of the memory limit gives 2 GiB for a worker's four tasks, and the process peaked at 2.08 GiB. The broadcast no longer fits, which costs about 15 s. `encode` took twice as long, because a task's two partitions were on different workers. Neighboring partitions now share a worker, which was not timed.
- A fault lasts from `item-edges` to the end, and all four outputs are identical. B has no warm build without a fault. Against A's 175.4 s, the faults add 16%, 9% and 6%.

## Rooflines
The faster run of each size. The CPU bound is the busy time of the workers' machines, tunnel included, over their cores. The network bound is the stage's bytes at the plain TCP rate.

| Stage | GB | Network bound | CPU bound | 16 workers, s | Skew | GB | Network bound | CPU bound | 64 workers, s | Skew |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregate, with the log | 14 | 3.8 | 13.7 | 19.3 | 1.6 | 14 | 3.9 (storage) | 3.9 | 8.7 | 1.4 |
| index | 7 | 1.9 | 3.3 | 5.6 | 3.0 | 8 | 0.5 | 1.1 | 3.0 | 1.4 |
| sample | 14 | 3.6 | 6.0 | 10.1 | 2.0 | 14 | 1.0 | 1.8 | 4.9 | 1.7 |
| broadcast and item-edges | 67 | 17.7 | 25.8 | 43.0 | 2.3 | 146 | 10.3 | 11.0 | 20.7 | 1.4 |
| user-edges | 13 | 3.5 | 3.8 | 7.9 | 2.9 | 14 | 0.9 | 1.3 | 3.7 | 1.4 |
| pagerank, beside training | 90 | 23.8 | 24.1 | 37.7 | 2.0 | 95 | 6.7 | 8.3 | 17.5 | 1.3 |
| lists | 17 | 4.5 | 4.6 | 8.4 | 1.9 | 17 | 1.2 | 1.5 | 3.8 | 1.9 |
| the rest of training | | | | 0 | | | | | 2.4 | |
| encode | 14 | 3.8 | 12.2 | 20.1 | 2.1 | 15 | 1.1 | 3.3 | 7.2 | 1.5 |
| clusters | 2 | 0.6 | 1.9 | 3.4 | 2.3 | 3 | 0.2 | 0.6 | 1.8 | 1.3 |
| publication | | | | 16.6 | | | | | 18.6 | |

The bounds sum to 95 and 33 s. With today's publication, builds at those bounds would have a ratio of 2.2. Three things keep it below 3:

1. **Publication.** Every server needs 0.9 GB of item IDs and cluster lists, which the last two stages write. Downloading them takes 6 s. Copying and verifying the 1.9 GB image takes another 9 s, on the one thread that a 2-core server spares.
2. **I-I bytes per worker fall by less than half.** A segment has about 35 readers, so 16 workers each need every segment, and 64 workers each still read two thirds as many bytes.
3. **One wave.** 256 tasks on 256 threads all fetch, then all compute, then all upload. In `item-edges`, the median worker sends 240 MB/s for 4 s, and under 100 MB/s in the last 12 s. More partitions would overlap the phases, but 512 partitions doubled the time of `pagerank` on 16 workers (together with smaller fetch blocks).

## Skew
The target of 2 holds in every stage of two of the three 64-worker runs; the third has 2.45 in `lists`. **On 16 workers it is missed, with up to 3.1.** The partitions are even: tasks that run on their own worker move the same bytes within a few percent. The slowest tasks of nearly all stages ran on the same five machines, where equal work took up to 1.75 times the median CPU time. In `lists`, the slowest are often stolen tasks, which download their inputs. A duplicate starts only when a thread is idle, so it shortens a stage's end, but not a slow task of an early wave.

## Against the baseline commit
Alternating runs of `python -m benchmarks.build --runs 1`, each on a new local cluster after one untimed build.

| Workload | Commit | Seconds | CPU-µs per node | kB per node |
| --- | --- | --- | --- | --- |
| 1M nodes, 4 workers of one thread, 5 cores of a shared machine | `baseline` | 47.5, 45.2, 40.4 | 144, 133, 129 | 8.3 |
| | ee7aafb | 34.4, 27.8, 27.0 | 109, 94, 91 | 4.5 |
| 3M nodes, 8 workers of 4 threads, 32 idle cores | `baseline` | none, 52.0, 51.7 | 141, 142 | 8.0 |
| | 7c62971 | 33.8, 29.6, 28.0 | 119, 100, 99 | 4.2 |

The first 3M-node baseline run, which also compiled the kernels, exceeded my 170 s limit for the whole command.

## Wrong guesses
- I expected the network to be slower on 64 machines, from the earlier run's 95 MB/s per worker. Plain TCP showed 6%.
- The event loop's thread reaches 100% at the start of `item-edges`, but a profile shows it under 50% busy over the stage.
- Hashing gives some workers more than twice the mean number of second copies, so I blamed the upload tails on it. Placing them round-robin on a ring took 104.8 s against 102.8 s, both with new processes, and a second build was no faster through `pagerank`. Hashing stays.

## Overlapping stages in one process

Overlapping stages each had `thread_count` threads, so the peak of a small build depended on timing (47 to 55 MB at 15,000
users), and the viral item's memory test failed once. The stages now share the threads. The peaks were then 46, 114, 151 and
195 MB at 15,000, 30,000, 60,000 and 120,000 users. The first doubling, at 2.46 times, exceeded that test's bound of 2.3, and
release 0.2.0 relaxed the bound to 2.6.

Tracing each task showed the step in `train` alone. At 30,000 users the partitions, and so the `records` tasks, go from 2
to 4. Each batch of records holds the features of its own endpoints, so most nodes were in several batches. `train`
unpacked all batches, and then copied them into one. It now unpacks one at a time and keeps each node once. The peaks are
35, 53, 78 and 122 MB, and the bound is 2.3 again. The encoder now counts a node once when it chooses anchors and step
sizes, so codes change.

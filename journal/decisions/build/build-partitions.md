# Partitions, bytes and faults in a build

## Problem
50M nodes and 800M events must be served within 5 minutes of the cut, on 16 workers with 4 cores and 16 GiB. No process may hold an array with an entry per node, and the output must not depend on the workers.

## Partitions
The partition count is a power of two near `sqrt(events / 12,000)`, up to 256, because a shuffle sends its square in messages. It grows further only to keep a task within `build.task_memory`, at an assumed 320 bytes per event. Aggregating 3M events with short IDs measured about 200; IDs near the 256-byte limit would exceed the assumption. Builds with 2 and with 512 partitions gave the same U2I2I responses and similar users. Codes differ, because cluster capacity and the training sample are per partition. A message costs 40 to 80 µs of Python time, so the 8,192 partitions that 40B events need at the default limit would spend about 4 CPU-hours on messages alone. Such a deployment should raise `task_memory`.

## 50M nodes on separate machines
801M events, one run each, **before** the changes of the next section. A worker sent and received about 185 MB/s at best, so the network bound is the stage's bytes over 16 x 185 MB/s. The CPU bound is the tasks' CPU time over 64 cores.

| Stage | GB | Network bound, s | CPU bound, s | 16 workers, s | Slowest / median | 64 workers, s |
| --- | --- | --- | --- | --- | --- | --- |
| aggregate | 22, and the log | 7 | 14 | 34 | 1.7 | 38 |
| index | 20 | 7 | 2 | 11 | 1.8 | 7 |
| sample | 38 | 13 | 5 | 23 | 1.9 | 12 |
| item-edges | 163 | 55 | 12 | 55 | 2.2 | 30 |
| user-edges | 15 | 5 | 1 | 9 | 2.1 | 7 |
| pagerank | 128 | 43 | 9 | 50 | 1.6 | 24 |
| records and training | | | | 23 | | 17 |
| encode | 40 | 14 | 12 | 37 | 2.9 | 20 |
| clusters and common | | | | 14 | | 13 |
| publication | | | | 24 | | 41 |
| **Cut to served** | | | | **283** | | **212** |

That is 126 CPU-µs and 9.6 kB per node over all roles. Workers peaked at 7.5 to 8.7 GB with mapped files. Each worker writes about 19 GB to disk, and keeps about 9 GB per retained version (both calculated from file sizes per node).

64 workers were 1.34 times faster, against a target of 3. Reading the log is bound by the 3 storage nodes, publication by each server's download, and training is one task. The bandwidth per worker also fell to 95 MB/s.

## Changes after that run
[build-scaling.md](../../measurements/build/build-scaling.md) has the next runs. These savings are calculated from the byte counts of smaller builds.

| Change | Expected at 50M nodes on 16 workers |
| --- | --- |
| Broadcast the I-I operand. Each segment is read about 35 times, so one copy per worker is cheaper on a small cluster. It happens only if the copy fits the workers' memory limit | -70 GB |
| A narrower beam ([build-pagerank.md](build-pagerank.md)) | -30 GB |
| Entries of 4 and 5 bytes ([build-row-reads.md](build-row-reads.md)) | -28 GB |
| Lists and the common file are written during training | -15 s |

On 32 machines the broadcast moved about 100 GB in 20 s with idle CPUs, nearly as much as the row reads that it replaced. It now requires a gain of 1.3 in bytes. On 4 local workers and 5M nodes, the changes together took traffic from 5.7 to 4.2 kB and CPU from 101 to 89 µs per node.

Still open: intermediate files have two copies.

## Against the baseline commit
1M nodes, 4 local workers of one thread, tuning off, alternating builds on two warm clusters. Other work shared the machine, so the wall times drift.

| | Seconds | CPU-µs per node | kB per node |
| --- | --- | --- | --- |
| `baseline` | 49.6, 39.2, 34.6 | 152, 140, 124 | 8.3 |
| Now | 30.8, 25.9, 22.5 | 102, 94, 78 | 6.0 |

An earlier series under a load average of up to 105 gave 152, 48 and 64 s against 57 and 51 s, and ended when a status request timed out.

## Failing workers
`python -m benchmarks.build --nodes 1000000 --threads 1 --no-tune --fault slow --fault pause --fault kill`. The fault starts with `item-edges`. The slow worker runs a tenth of the time. Every finished build had the same output checksum.

| Seconds | No fault | Slow | Paused | Killed |
| --- | --- | --- | --- | --- |
| 6 workers, speculation only | 24.2 | 71.7 | 36.3 | 35.8 |
| 6 workers, with quarantine | 27.6 | 29.6 | 26.2 | not run |
| 8 workers, with quarantine, overloaded machine | 35.7, 38.2 | 45.8, 41.8 | 28.2, 35.2 | 28.1 |

The second kill run ended in a status timeout, within seconds of the one above on another cluster. The noise is as large as the 25% target.

Speculation alone failed because a slow worker still makes progress. Reads from it were never hedged, it kept receiving copies, and it got the training task, which has no median to compare with. A worker whose attempt is overtaken, or takes 4 times the median, now gets no tasks or copies and is read last, for a minute per such attempt. At most one worker in 16 is quarantined, which bounds the cost of a wrong suspicion.

## Small builds
1M events on a warm local cluster with 8 threads take 9.8, 9.0 and 8.2 s without tuning (`--nodes 62500 --workers 2 --no-tune`). A build that tuned took 45 s, and one that reused the previous tuning took 6.4 s on a quieter machine ([self-tuning.md](../ranking/self-tuning.md)).

## Failing workers, on a quieter machine
8 workers of one thread, alternating: no fault 20.8, 24.8 and 25.3 s; slow 26.5 and 27.3 s; paused 28.7 and 34.0 s; killed 24.5 and 30.7 s. Relative to the preceding run, that is +27% and +10%, +38% and +37%, +18% and +24%. One worker of 8 is 14% of the capacity by itself, and a pause also costs the seconds until it is detected. The 25% target is missed for a pause at this size, and was not measured at 50M nodes.

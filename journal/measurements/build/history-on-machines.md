# Fourteen days on separate machines

## Setup

10M nodes and 160M events a day. 16 workers and 8 servers of 4 cores and 16 GiB, 3 storage nodes of 8 cores, a controller, and
SeaweedFS 4.18 as the archive. Each machine had 24 GB of free disk. Transfers used TLS, tuning was on, and no requests ran.
The code was 040c4d2, and for the last build also had the default budget and the checkpoint.

The import of 2.24B events took 538 s. Builds ran meanwhile, at 76M, 1,028M, 1,786M and 2,240M rows. A storage node held 19.6 GB
shortly before the end, because events move only once two versions have read them.

## One more hour

**The prediction, made before the run,** was 89 s and 2,206 CPU-s with a budget of 496M, and 283 s with all events.

| Seconds | 496M | 496M, a worker killed in `item-edges` | 496M | The default, 481M | Its GB | Its tasks' CPU-s |
| --- | --: | --: | --: | --: | --: | --: |
| merge | 10.0 | 9.3 | 9.1 | 11.4 | 6.9 | 349 |
| aggregate | 10.4 | 10.7 | 8.8 | 9.3 | 11.1 | 244 |
| index | 6.6 | 6.5 | 5.8 | 5.3 | 8.5 | 49 |
| sample | 10.4 | 8.9 | 9.5 | 8.5 | 11.4 | 149 |
| broadcast | 10.1 | 8.5 | 6.9 | 7.8 | 19.2 | 0 |
| item-edges | 17.2 | 16.2 | 15.5 | 14.7 | 10.5 | 474 |
| user-edges | 9.2 | 8.9 | 8.2 | 8.3 | 17.3 | 82 |
| pagerank | 17.4 | 15.6 | 13.6 | 14.0 | 19.3 | 104 |
| encode | 10.0 | 8.1 | 6.1 | 7.0 | 3.3 | 114 |
| Publication | 27.9 | 22.8 | 21.3 | 21.5 | | |
| **Until served, with the short stages** | **139** | **127** | **116** | **122** | | 1,648 |

The target of 180 s is met. **The prediction is 23 to 36% too low, and misses its 25% in three of four runs.** Workers used 2,535 and
2,835 CPU-s, and the bytes were as predicted. The tasks' CPU alone would take 26 s, and the network 52 s at the broadcast's rate
of about 300 MB/s per worker. The stages took 93 to 111 s, so the two overlap less than in the fitted runs. Publication was also slower.
We sent each hour within seconds, so servers replayed all of it.

Fitting two of these runs leaves -11 to -26%, and raises the error at 50M nodes from -3..+24% to +10..+27%. We did not fit their
CPU, because the tasks' coefficient then became 0.66, which is impossible.

## What failed

- **The default budget counted a file system's size,** here 252 GB, although 24 GB were free. It now counts usable space.
- **No checkpoint completed.** The first attempts filled the archive's disk, and a later one timed out after 33 s. The timeout assumed 2 MB/s for each
  of 32 transfers through one S3 server, and now assumes 0.3 MB/s. The status named the errors, and the last build ran meanwhile.
- That used the time for the build of all 2.24B events, so **its prediction was not tested.**

## The slow `item-edges` of an earlier run

In [that run](../cluster/replicated-load.md) the stage rose from 18 to 85 s at 1.7B events. The broadcast was all or nothing: a worker skipped it if the
operand exceeded half of its free disk, or `task_memory` times its threads (8.6 GB). The operand then had about 5.8 GB, so a worker
that had used half of its 24 GB skipped it. Row reads move about 35 times the operand, or 200 GB, which takes 56 s on 24 workers.
That fits, but **we did not reproduce it.** The rule for a broadcast was also near its threshold at 24 workers. A worker now caches the part that fits.

# 290M nodes: the first attempt

## Questions that one machine can't answer

The [last run](150m-nodes-on-changed-words.md) had 150M nodes, and no publication completed under its load. About 270 core-hours were available,
which paid for 15 minutes of load at the full size, instead of 30.

| Question | Answer of one run of 17f144aa |
| --- | --- |
| Do 4.6B events load and build twice on workers with disks of 23 GiB, and does the version fit servers of 24 GiB? | **Yes.** It keeps all events and 23% of the list entries, in 12.9 GB per server. |
| Does a swap by halves complete at 250,000 requests/s and 463,000 events/s, and what do clients see? | **Not within the budget.** The first half was ready as the run ended, and we didn't see the commit. The other half missed every target. |
| What does a response cost on these machines, now that a kernel forwards it? | 246 µs in the request processes, from 275 on the smaller graph. |

**The latency and flag targets were missed.** No fault was injected, and there was no burst and no search for the highest rate.
The first version's count of 4,651,638,360 and its checksum equal the generator's. Under load, 673 of 673 sampled U2I2I responses of one shard equaled
the reference, and 664 default responses were consistent with it. The second version's checksum was not compared.

## Setup

The log has 89.9M users and 200.1M items, each with one attribute. The steps are in benchmarks/machines/steps.sh, with three zones.

| Role | Machines | Cores, GiB |
| --- | --- | --- |
| Storage; the first also ran the controller | 3 | 6 to 8, 24 to 32 |
| Server | 40, in 10 shards | 6, 23.5 |
| Worker | 60 | 4, 16 |
| Client, and S3 (MinIO without parity) | 12 | 5, 20 |
| Client, from the fourth row of requests on | 12 | 3, 12 |

Besides the shard count and the archive, `build.exportable_versions` was 0, for the workers' disks. `serving.resident_versions` was 1, because only four servers
ran until the first build had almost ended. The machines are virtual EPYCs with AVX2, and their traffic passes a tunnel with one thread.
Kernels were compiled beforehand, with `NUMBA_CPU_NAME=znver3` and its features. Hosts stole up to 3.8 of a server's 6 cores, and none was replaced.

"Cores" are percentages: product / tunnel and kernel / waiting for the disk / stolen / idle. "Done" is when half, 90% and all machines had finished.

## Bulk load and builds

The attributes took 210 s. **The bulk load saved nothing in its first two minutes:** each task unpickled an S3 client with the listing worker's endpoint, so one MinIO
machine served all workers. A dozen or more at a time also missed their heartbeats, with a download thread in that unpickling. With one client per worker,
patched in during the run, the load took 90 s (52M events/s), and no worker was reported down. That probably explains the earlier runs' slow loads too.

The first build took **446 s, against a limit of 104.** A limit is the larger of the tasks' CPU on 240 cores and their bytes at 383 MB/s per worker.

| Stage | Seconds | Limit | Task CPU, s | GB moved | Done, s | Cores | Why it took longer | Second build, s |
| --- | --: | --: | --: | --: | --- | --- | --- | --: |
| `split` | 25 | 6 | 1,397 | From S3 | 23, 25, 25 | 35/4/0/5/56 | S3 | 7 |
| `merge` | 23 | 9 | 2,248 | 138 | 21, 23, 23 | 53/16/0/7/24 | | 25 |
| `aggregate`, `index`, `sample` | 50 | 14 | 3,186 | 164 | | 43 to 53% idle | Files of slow workers were recomputed | 79 |
| Five stages of attributes | 20 | 2 | 342 | 9 | | 59 to 78% idle | Dispatch and tails | 30 |
| `item-edges` | 75 | 29 | 2,679 | 677 | 70, 73, 75 | 43/23/0/9/25 | Transfers | 91 |
| `user-edges` | 38 | 13 | 1,175 | 294 | 35, 37, 38 | 34/20/0/9/38 | Transfers | 51 |
| `pagerank` | 96 | 13 | 2,121 | 309 | 77, 88, 96 | 27/13/0/7/53 | Two recomputations of slow workers' files | 116 |
| `encode` | 45 | 15 | 3,699 | 56 | 36, 40, 45 | 46/6/0/5/43 | The last task took twice the median | 29 |
| IDs, `clusters`, `item-lists` | 41 | 3 | 574 | 36 | | 42 to 82% idle | Dispatch and tails | 41 |

The second build ran beside the load, and took **510 s.** Tuning added over 6,000 short tasks. While the 3,584 of `tune-excerpt` ran, for 151 s, workers were 74% idle,
and `pagerank` waited with them ([causes](../../decisions/build/dispatch-rate.md)). Workers kept at least 5.2 GiB of disk and 3.2 GiB of memory free.

The idle publication took **86 s,** where writing 12.9 GB takes 38. Servers' cores were 21/13/2/7/56.

## Requests at 250,000/s, beside 463,000 events/s

Half come from routing clients, and half from least-busy ones, and pairs of figures are for those two kinds. A fifth have a filter. The second build began in the first row.
All 406.9M events were acknowledged, with a p50 of 0.23 s and a p99 of 1.0 s.

| Beside | Clients | Seconds | p50, ms | p99, ms | Refused or timed out, % | Flagged, % |
| --- | --: | --: | --- | --- | --- | --- |
| A checkpoint of 48 GB is written to the clients' machines | 12 | 90 | 39; 47 | 1,535; 2,614 | 0.00; 1.1 | 0.8; 4.6 |
| Its end | 12 | 90 | 19; 27 | 712; 1,535 | 0.04; 1.1 | 23; 31 |
| The build | 12 | 90 | 14; 22 | 53; 78 | 0; 0.00 | 1.5; 18 |
| The build | 24 | 90 | 12; 21 | 42; 80 | 0; 0.00 | 4.7; 30 |
| The build | 24 | 90 | 11; 18 | **30; 53** | 0; 0 | 0.6; 8.9 |
| Its end, and the first downloads | 24 | 90 | 12; 20 | 38; 63 | 0; 0.00 | 0.9; 13 |
| Downloads at 34 MB/s per server | 24 | 90 | 11; 19 | 34; 53 | 0; 0 | 0.3; 3.8 |
| **Half of the servers swap** | 24 | 168 | 28; 44 | **158; 177** | **0.2; 12** | **56; 66** |

In the rows with the build, servers' cores were 37/18/0/7/37: 1.54 cores in three request processes, 0.65 in the main process, and 1.0 in the tunnel.
They kept at least 4.9 GiB of memory free throughout. We didn't measure a fixed response's latency.

### The swap

At the paced rate, downloads would have taken 6 minutes on average, and 16 on the slowest server, which the budget didn't allow. So we stopped the requests for 44 s, and the first half was selected in that pause.

| Seconds after the version was pending | Of the 20 servers of the first half |
| --: | --- |
| 135 to 145 | All leave service |
| 143 to 261, median 235 | They have handed over their streams' subscribers, and unload. Four reached the timeout of 120 s. |
| 8 to 20 later | They have mapped the new version, and replay about 28M events each |
| 317 to 335 | All are ready. A server needs a stream from every shard, so the last shard delays all. |

## What stands in the way

- **Late streams flag responses at the normal rate,** on servers with idle cores. One server stayed 46 s behind for minutes, with its writes to the tables taking turns
  on one lock. Half of the servers were meanwhile late on its shard, on and off. The server with 3.8 cores stolen was late on one stream for 7 minutes.
  [Later changes](../../decisions/live/changed-words.md) address that, and have not run on these machines.
- **Twenty servers can't carry the load.** Their three request processes took 1.6 to 2.5 cores, and 0.9 to 2.0 cores stayed idle, so they refused before the machine was full.
  A fourth request process is untried, and we don't know which queue refused.
- **The swap keeps half of the servers out of service for over 200 s,** of which the paced handover takes about half. Those servers had 3.3 to 5.4 idle cores,
  and forwarded almost nothing, because plain clients choose ready servers.
- **A cycle takes over 20 minutes:** 8.5 for the build, over 6 for paced downloads, and two halves of the swap. Two publications in 30 minutes need the first build to precede the load, and faster downloads.
- **The clients need 24 machines,** and S3 its own. With 12, a client's tunnel thread took 0.6 to 0.95 cores for its JSON.
- **The budget.** With those clients the cluster has 600 cores. Everything up to the first version took 115 core-hours.

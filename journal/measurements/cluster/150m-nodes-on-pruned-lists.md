# 150M nodes on pruned local lists

## Questions that one machine can't answer

Release 0.5.1 served 150M nodes on 44 servers with a p99 of 101 ms for routing clients and 3,215 ms for plain ones. Its build
took 442 s and its publication 136 s. One machine holds neither that graph's replicas nor its network traffic.

1. With pruned local lists, do about half as many servers meet 30 and 50 ms at 250,000 requests/s, through a swap by halves?
2. What bounds the build on the same 48 workers, now that transfers have their own threads?
3. How long do a bulk load and a publication take, and is the planner's server memory right?

**The targets were missed.** Between publications, 24 servers had a p99 of 40 and 53 ms. During one, most responses were flagged.
This is one run of commit 983d3147, which still had one writer thread and the activity log. Rankings and checksums were not compared with a reference.

## Setup

The steps are in benchmarks/machines/steps.sh. The log has 46.5M users, 103.5M items and 2.41B events.

| Role | Machines | Cores, GiB |
| --- | --- | --- |
| Storage; the first also ran the controller | 3 | 8, 32 |
| Server | 24, in 6 shards | 6, 23.5 |
| Worker | 48 | 4, 16 |
| Client, and S3 (MinIO without parity) | 12 | 6, 23.5 |

Besides the shard count, the event budget and the archive, `serving.replicated_memory` was 7500MB, so that two versions fit on a
disk of 23 GiB. That kept 37% of the list entries. Nodes used TLS. The machines are virtual, their speeds differ by up to a factor of two,
and their traffic passes a tunnel with one thread. Hosts stole up to 2.9 cores from servers, and none was replaced.

"Cores" are percentages: product / tunnel and kernel / waiting for the disk / stolen / idle. "Done" is when half, 90% and all machines had finished.

## Bulk load and build

The bulk load took 175 s, or 13.7M events/s, against 447 s for 0.5.1's ordinary import. Workers were 57 to 70% idle. Three workers missed their
heartbeats for 4 s and their tasks were repeated, probably while they compiled kernels. The first build started 81 s into it.

The build with all events took **378 s**. The next two took 278 s without new events, and 307 s with 6% more. A limit is the larger of
the tasks' CPU on 192 cores and their bytes at 383 MB/s per worker. The limits sum to 102 s.

| Stage | Seconds | Limit | Task CPU, s | GB moved | Done, s | Cores | Why it took longer |
| --- | --: | --: | --: | --: | --- | --- | --- |
| `split` | 75 | 5 | 1,051 | 39 | 53, 73, 75 | 13/5/0/3/80 | S3, which got a request per slot and segment |
| `merge` | 22 | 10 | 1,903 | 35 | 16, 17, 22 | 61/9/0/4/26 | |
| `aggregate` | 18 | 6 | 1,148 | 77 | 15, 16, 18 | 50/19/0/6/24 | |
| `index` | 13 | 4 | 623 | 73 | 11, 12, 13 | 46/22/0/6/25 | |
| `sample` | 18 | 6 | 1,084 | 86 | 15, 17, 18 | 51/20/1/5/23 | |
| `item-edges` | 74 | 26 | 2,031 | 478 | 57, 61, 74 | 43/27/0/6/23 | Transfers. The last worker had 1.9 cores stolen. |
| `user-edges` | 24 | 10 | 826 | 179 | 21, 22, 24 | 42/26/0/8/24 | Transfers |
| `pagerank` | 38 | 13 | 1,196 | 233 | 35, 38, 38 | 41/24/0/5/29 | Transfers |
| `lists` | 7 | 2 | 245 | 28 | 5, 5, 7 | 35/21/2/4/38 | |
| The rest of the training | 17 | 0 | 49 | 4 | | 75 to 89% idle | `records` and `train` had queued behind `pagerank` |
| `encode` | 53 | 19 | 3,654 | 54 | 26, 38, 53 | 54/6/0/3/37 | 256 tasks on 192 threads |
| `clusters`, `item-lists` | 11 | 2 | 341 | 19 | | 35/15/0/5/45 | |

Wrong guess: we expected the threads to bring the transfers to the network's rate. They reached 167 MB/s per worker, with 77% of the cores
busy or stolen, because a byte costs more CPU in TLS, the kernel and the tunnel than in the task. **So the bytes are the limit.**

## Requests at 250,000/s

| Clients | Beside | Seconds | p50 / p99, ms | Refused | Flagged | Servers' cores |
| --- | --- | --: | --- | --: | --: | --- |
| All routing | No events | 70 | 10 / 418; 26 to 35 on 8 of the 12 clients | 0 | 0 | 28/16/0/10/47 |
| All least busy | No events | 70 | 21 / 95; 48 to 56 on 11 clients | 0 | 0 | 32/21/0/7/40 |
| Half routing | 463,000 events/s | 150 | **16 / 40** | Under 0.01% | 0.03% | 44/21/0/3/32 |
| and half least busy | | | **21 / 53** | 0.01% | 0.09% | |
| The same mix, earlier | The same, and up to 1.7 cores stolen | 180 | By 30 s: 59 to 121; 82 to 149 | Up to 4% | Up to 6% | 44/20/0/6/30 |
| The same mix | Downloads of 10.3 GB per server | 120 | By 30 s: 194 to 652; 177 to 1,248 | Up to 2.5%; 13% | 78 to 99% | 52/23/0/4/21 |
| The same mix | Half of the servers swap | 100 | By 30 s: 340 to 614; 562 to 596 | Up to 12%; 31% | 18 to 85% | 40/15/0/3/42 |

The slow clients of the first rows were on machines whose hosts stole cores, or got such machines' traffic: we did not separate those causes.
A response took 157 µs of the request processes when routed, and 180 µs when five sixths were forwarded. In a profile of the mix, the
ranking kernels had 41% of the samples. The median is that of the batch interval, which grows to 16 ms above 70% utilization.
All 208,287 batches of events were acknowledged, with a p99 of 1.6 s over the whole run.

## Publication

| Seconds from the proposal | Idle | Under load |
| --- | --- | --- |
| The limit: 10.3 GB at 340 MB/s | 30 | 30, and the replay |
| On disk: half, 90%, all | 31, 49, 55 | 118, 138, 143 |
| The first half is mapped | 42 to 46 | 153 to 161 |
| The commit | **55** | **Not within 245 s,** when the run ended: the replay used 1.1 cores, and 3.9 were idle |
| The second half is ready | 67 to 74 | |

A server used 15.9 GiB (at most 16.5) with one version of 11.4 GiB and 9 minutes of events. The planner's figure is for unpruned lists, so it was not compared.

## What broke

| Fault | Cause | Change |
| --- | --- | --- |
| Downloads flagged most responses | They ran at a fixed rate, on the event loop that also polls the log. One late shard flagged every server. | Downloads use threads, and slow down when the log lags. Changed words come from any replica. |
| A server came within 1.4 GiB of its memory | The tracebacks of refused requests kept the old version mapped for 10 s, while the new one filled. 6 of 10 sampled servers did that. | An unload waits until every process has freed the version. |
| The third publication failed | The disk can't hold the previous, the current and the new version. | A download evicts older versions. |
| A healthy graph was held back | The quality gate's default list overlap assumed a small catalog. | [It follows the served sample.](../../decisions/build/quality-gate.md) |
| The first build had a fifth of the events, and slowed the import | It starts a minute after the first events. | It waits for a running import. |
| Tuning was skipped | A worker can't hold the version. | Tuning reads a sample. |
| 90% of the plain requests were refused for 3 minutes | The load generator's plain clients avoided flagged servers. So they all chose the one shard that was late for the others, and kept it overloaded. | They ignore the flag, as a load balancer does. The table omits those minutes. |
| Plain clients kept using servers that swapped | The generator checked `/readyz` only at its start. | It checks twice a second. The last row's refusals include this fault. |

The [second run](150m-nodes-on-changed-words.md) has the new live state and build.

# Serving measurements

Open-loop Poisson arrivals from clients that don't route, Zipf users, 200 candidates, 1.85 events per request, and all the
cluster's processes counted. A run lasts 6 s after 5 s of warm-up. Runs on one machine alternate, each on a restarted cluster.

## Release 0.4.0 against 0.3.0

Two idle Zen 3 machines, by `experiments/serving_steps.py`, on copies of builds by 0.3.0 (4f492df). No open-loop request failed, and
15 sampled responses per layout equalled the reference. [low-rates.md](../../decisions/log/low-rates.md) and [request-styles.md](../../decisions/requests/request-styles.md) have the changes.

| Machine, commit | Layout | Load | 0.3.0 | New |
| --- | --- | --- | --- | --- |
| D, 332c105 | 8 shards, 10M nodes | 100,000/s | 18,130, 16,790, 19,820 | 19,878, 14,556, 19,771 |
| | | 5,000/s | 3,890, 4,783, 4,348 | 4,443, 4,620, 4,702 |
| | 2 shards x 2 replicas, 1M nodes | 5,000/s | 7,180, 7,402, 6,264 | 8,272, 6,001, 7,941 |
| | | GET, 4 connections per server | 3,535, 4,423, 3,574 | 4,707, 4,056, 4,953 |
| | | GET, 64 | 10,562, 14,831, 11,790 | 16,188, 12,879, 16,049 |
| | | GET, 256 | 13,220, 17,944, 14,283 | 17,021, 16,322, 19,130 |
| | | POST, 64 | 5,836, 9,052, 6,456 | 13,115, 16,042, 13,592 |
| | | Varying count, 64 | 5,441, 8,694, 6,506 | 13,486, 11,815, 11,797 |
| | | Exclusions, 64 | 4,330, 7,262, 5,252 | 9,284, 8,558, 5,989 |
| | | Connection per request, 64 | 2,726, 4,408, 3,101 | 6,024, 4,089, 5,202 |
| | | Batch route, 2 | 8,209, 14,013, 10,456 | 15,657, 11,998, 13,671 |
| E, c830669 | 1 shard, 10M nodes | 17,000/s | 21,771, 21,836, 21,296 | 20,056, 19,583, 22,339 |
| | | 5,000/s | 15,160, 14,796, 12,639 | 15,319, 14,364, 14,759 |

- **Only POST and varying counts gained more than the noise.** D's speed varied with its host's load: the batch route, which
  barely changed, "gained" 31%. Relative to GET in the same run, exclusions went from 41-49% to 37-66%, and a connection per request from 26-30% to 32-37%.
- **One new run at 100,000/s missed the limit**, with a p99 of 93 ms (0.3.0: 38, 42 and 37). Its virtual CPUs waited longest for the host.
- **One shard at 17,000/s lost 8%** by medians. Storage rose from 3.7-4.0 to 4.8-7.0 µs per response. The likely cause is the commit
  interval of 150 ms instead of 200, which c830669 has and 332c105 lacks. We did not isolate it.
- At 5,000/s, etcd fell from 16.0-18.3 to 13.0-13.3 µs with 8 shards, and from 11.7-14.0 to 9.3-9.7 with one. That includes its database's move to memory.

## Release 0.3.0 against 0.2.0

10M nodes on three idle Zen 3 machines with 32 vCPUs, by `experiments/serving_steps.py`. Both commits served copies of one
build by 0.2.0 (f33c0c1), under the same generator. No request failed. [shard-read-kernels.md](../../decisions/memory/shard-read-kernels.md) has the changes.

| Machine, commit | Shards x processes | Requests/s | 0.2.0 | New | New p99, ms |
| --- | --- | --: | --- | --- | --- |
| A, 324171b | 8 x 1 | 100,000 | 17,764, 19,231, 18,544 | 20,221, 19,223, 19,426 | 37, 37, 37 |
| | 8 x 1, routed | 100,000 | | 20,250, 20,895, 19,652 | 36, 35, 36 |
| | 8 x 1 | 5,000 | | 4,970, 4,733, 4,490 | 30, 30, 30 |
| | 16 x 1 | 130,000 | | 14,955, 14,925, 15,697 | 39, 39, 39 |
| | The peer | | | 1,251, 1,225, 1,241 | |
| B, 58e6742 | 16 x 1 | 130,000 | 12,525, 13,415, 14,031 | 16,336, 15,975, 15,985 | 37, 37, 37 |
| | 16 x 1, routed | 130,000 | 14,091, 13,695, 12,748 | 17,183, 17,255, 17,517 | 37, 37, 37 |
| | 8 x 1 | 100,000 | 17,234, 18,338, 17,968 | Lost by the driver script | |
| | 8 x 1, routed | 100,000 | 17,460, 19,114, 18,241 | Lost | |
| | 8 x 1 | 5,000 | 3,677, 3,997, 4,261 | Lost | |
| C, 324171b | 1 x 8 | 160,000 | 24,744, 23,458, 22,364 | 25,191, 24,775, 23,114 | 35, 34, 34 |
| | 1 x 8 | 136,000 | 21,314, 23,753, 22,586 | 25,335, 24,281, 22,450 | 33, 34, 34 |
| | 1 x 1 | 17,000 | 20,323, 20,895, 21,424 | 22,063, 21,913, 23,952 | 33, 33, 32 |
| | 1 x 1 | 5,000 | 11,931, 11,611, 11,431 | 11,450, 11,457, 14,700 | 30, 29, 29 |
| | The peer | | | 1,174, 1,067, 1,095 | |

- **16 shards** have 74.0, 77.6 and 80.8% of the 8-shard figure: 77% by medians, with one run below the target of 75%.
  They gained 19%, and 26% with routed clients.
- **8 shards** have 16.2, 15.7 and 15.7 times the peer. Their median gained 5%, which is less than 0.2.0's range. The earlier
  ratio of up to 18.9 came from a slower peer.
- **One shard** has 21.5, 23.2 and 21.1 times the peer. Its median gained 6%, also less than that range. Against this peer,
  0.2.0 would have had 20.4 to 22.0, and against the fastest peer of any idle machine (1,262) the new code would have 18.3 to 20.0. So the
  margin over 20 is no larger than the peer's variation between machines.
- Sampled responses equalled the plain reference with 1, 8 and 16 shards (15, 15 and 30 samples).

**UUIDs** (`--uuid-ids`), 3M nodes, 1 x 2 at 26,000 requests/s, alternating on 10 cores of a busy machine: 20,999, 20,384,
22,190, 26,958 and 19,474, against 21,443, 23,620, 25,059, 23,395 and 27,688 for integers. The ratio of the medians is 0.89,
and the pairs range from 0.70 to 1.15. Each graph was tuned by itself.

# Release 0.2.0

## 10M nodes on idle 32-vCPU machines

| Commit | Shards x processes | Requests/s | Responses per CPU-second | p99, ms | Peer | Ratio |
| --- | --- | --: | --- | --- | --- | --- |
| f5c1d9a | 8 x 1 | 100,000 | 18,532, 18,022, 17,107 | 38, 38, 37 | 1,086, 956, 1,070 | 17.1, 18.9, 16.0 |
| | 8 x 1 | 130,000 | 0.5 to 10% failed | 153, 75, 90 | | |
| | 16 x 1 | 130,000 | 12,653, 11,557, 12,934 | 40, 42, 40 | | 68, 64, 76% of 8 shards |
| | 16 x 1 | 180,000 | 12,961, 12,494, 13,441 | 140, 80, 101 | | |
| c1302d1 | 1 x 8 | 130,000 | 19,707, 19,976, 19,958 | 14, 15, 13 | | |
| | 1 x 8 | 160,000 | 22,908, 23,094, 23,188 | 30, 24, 30 | 1,254, 1,213, 1,262 | 18.3, 19.0, 18.4 |
| | 1 x 1 | 17,000 | 21,087, 22,591, 22,838 | 33, 33, 33 | | |

With 8 shards a response costs 55 µs: request processes 47, main processes 5, storage and etcd 1.3 each. The rows with 8
processes precede a fix of the batching, which [process-scaling.md](process-scaling.md) measures.

**16 shards miss 75% of 8.** A batch exchanges 30 requests and replies instead of 14, for fewer client requests, and each
exchange costs about 170 µs (derived from the two rows). Python takes more than half of that, spread over many lines.
With batches of 25, where messages dominate, one receive callback instead of two gave 0.97 of the CPU, larger receive
buffers 1.02, and that callback with a pause of 0.5 ms to merge wakeups 1.01. None was kept. Clients that route to the
user's shard halve the messages ([network-tail.md](network-tail.md)); this ratio was not measured with them.

**String IDs** such as `item-1234567`, in 1 shard with 3 processes and one storage node, at 54,000 requests/s on 8 cores of
a shared machine, for 8 s: 25,123, 24,366, 21,063 and 23,545, against 25,079, 24,256, 24,474 and 26,830 for integers. The
ratio of the medians is 0.97. Both graphs take 269 bytes per node.

## The peer was understated

It sorted all candidates twice, read 3,200 entries where we read 2,048, ran full garbage collections, set a timer per Redis
call, and its rate search ended at the first slow run. With those fixed it made 911 responses per CPU-second instead of 542
(one run each, on a busy machine). Its figure is now the best of seven rates, up to saturation, within the latency limit.
It still has no ingest, and Redis holds only the rows that its 5,000 requests read.

## Alternating with `baseline`

`baseline` did not import and build 10M nodes within the 400 s allowed. So these runs use 2M nodes, each commit with its
own build, and the whole cluster and its generators on 8 cores of a shared machine.

| Shards | Commit | Requests/s | Responses per CPU-second | p99, ms |
| --: | --- | --: | --- | --- |
| 1 | `baseline` | 5,500 | 6,145, 6,937, 6,364 | 21, 19, 19 |
| 1 | f5c1d9a | 5,500 | 12,069, 10,083, 11,643 | 28, 28, 28 |
| 1 | `baseline` | 7,000 | 7,037, 7,495, 7,322 | 24, 24, 24 |
| 1 | f5c1d9a | 20,000 | 22,335, 21,670, 23,401 | 31, 31, 31 |
| 8 | `baseline` | 14,000 | 2,903, 2,762, 2,893; 2,645, 2,754, 2,884 | 27, 42, 39; 26, 35, 28 |
| 8 | f5c1d9a; 833f52e | 14,000 | 7,176, 7,500, 4,423; 5,866, 6,514, 5,399 | 31, 33, 61; 35, 34, 90 |
| 8 | `baseline` | 20,000 | 3,731, 3,796, 3,718; 3,483, 3,664, 3,835 | 48, 53, 418; 37, 53, 40 |
| 8 | f5c1d9a | 48,000 | 14,440, 11,402, 11,119 | 40, 67, 140 |
| 8 | 833f52e | 40,000 | 10,004, 10,823, 10,863 | 47, 75, 90 |

No request failed. At equal rates, the medians are 1.8 times the baseline's with 1 shard and 2.2 times with 8. With one
shard, `baseline` was not tried above 7,000 requests/s. In all six cases of the new code that exceeded 50 ms, the storage
nodes used about half a core, probably for compaction, while 8 request processes already
competed with the generators for 8 cores.

# Earlier measurements

Commit 4b90d68 unless noted, on a 32-vCPU virtual machine that also ran the load generators. Open-loop Poisson
arrivals, Zipf users, 200 candidates, 1.85 events per request, all the cluster's processes counted. **Every figure is a
single run**, and machines differed widely. Runs on 1M nodes last 4 to 20 s and have self-tuning off.

## 10M nodes, 8 shards, default settings

`python -m benchmarks.serving --shards 8 --peer --seconds 10 --rate 48000 --rate 60000`

| Machine | Requests/s | Failures | p50, ms | p99, ms | Responses per CPU-second | Redis peer, same run | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 48,000 | 0 | 22 | 36 | 11,060 | 994 | 11.1 |
| A | 60,000 | 0 | 23 | 36 | **12,126** | 994 | **12.2** |
| B | 70,000 | 0.3% | 39 | 177 | 8,260 | 592 | past the p99 limit |
| B | 90,000 | 6% | 71 | 172 | 8,523 | 592 | past the p99 limit |

At 60,000 requests/s, a request costs 82 µs: request processes 60, main processes 9, storage 7, etcd 5. The goal of 45 µs
is missed. On both machines, 30 responses sampled under load equalled the plain reference. The peer's best run was at only
500 requests/s, with a p99 of 7 ms on A. Its search stops at the first run past the limit, so it may be understated.

## Other targets, on 1M nodes

| Target | Measured | |
| --- | --- | --- |
| One shard, 20 times the peer | 21,760 per CPU-second at 26,000/s, p99 21 ms (d0fe948) | No peer in that run; 22 times A's |
| 16 shards, 75% of 8 | 9,498 at p99 36 ms against 11,918 at 30 ms (1f4a364) | 80% |
| 8 processes, 85% efficiency | 49.5 µs in request processes (1f4a364) against 32.4 with one (d0fe948) | Missed: 65%, across machines |
| Unloaded p50 of 2 ms | 0.7 ms with 1 shard, 1.8 ms with 4 (3eb7a98) | Not measured with 8 |
| 90% goodput at twice the capacity | 64,000/s of 180,000 offered, 503 in 32 ms; capacity 70,000 to 85,000 | Missed: 75 to 90% |
| String IDs within 20% | Not measured through HTTP | |

With 8 processes, kernel and Linux time grew alike, which suggests shared caches or hyperthreads. That was not isolated.

## Disturbances

The scenarios of `benchmarks/serving_tail.py`, 4 shards x 2 replicas. p99 in ms per window of up to 10 s. The capacity with
one replica down was not measured; 70,000 requests/s exceeded it.

| | 50,000/s (A, with CPU steal) | 70,000/s (B) | 70,000/s (d0fe948, shorter intervals) |
| --- | --- | --- | --- |
| Hot user | | 36 | |
| Viral item | 36 | 59 | 23 |
| Version switch | | 44 | 33, 38 |
| Killed replica | 40, 37 | 902, 124 | 46, 30 |
| 5,000 new connections | 53 | 61 | 67 |
| Paused replica | 101, 37 | 206, 104 | 71, 31 |

The last two miss 50 ms. The generator keeps sending to a paused endpoint until it has been silent for 250 ms (1 s in the
last column). About 0.2 to 0.3% of the responses in the pause runs were flagged as degraded (0.1% in the last column).

## Against `baseline`

At 60,000 requests/s on 8 shards and 1M nodes, `baseline` gave 6,124, 6,733 and 7,386 per CPU-second, with a p99 of
0.6 to 2.1 s. The three alternating runs of the new commit gave no figure, for the reason below.

## The reference comparison failed on 1M nodes with self-tuning

Each of the three runs found a response that differed from the reference's top 200. The reference did not model a tuned
`head_limit`. It now does, the property test covers it, and the comparison passes on a tuned graph of 60,000 nodes. The
1M-node run was not repeated.

## The client library while a server is killed and restarted

At 2,000 requests/s from one client process, on a machine at load 22 to 24, no request failed. But p99 was 4,745 ms over
one minute, in which another cluster on the machine was also shut down, and 547, 70 and 39 ms in three runs of 16 s. The
cause was not isolated. That rate takes a third of the client's core, so a backlog in the client is a candidate.

## One shard against `baseline`, alternating

f695b19 without tuning, 300,000 nodes, one request process, 6 s per rate, on an idle machine.

| Requests/s | Commit | Responses per CPU-second | p99, ms | Failures |
| --- | --- | --- | --- | --- |
| 7,000 | `baseline` | 6,638, 6,330, 6,875 | 26, 361, 140 | none |
| 7,000 | f695b19 | 12,283, 11,703, 11,575 | 30, 31, 31 | none |
| 24,000 | `baseline` | 4,028, 3,149, 4,911 | about 2,200 | 68 to 75% |
| 24,000 | f695b19 | 14,974, 9,201, 15,323 | 71, 153, 65 | 9%, 46%, 2% |
| 24,000 | f695b19, string IDs | 16,931 | 56 | none |

The peer had 911 in the second run, so the ratio within the latency limit is 12.8, not 20. On this machine 24,000
requests/s is past one process's capacity, and no rate in between was tried. The earlier 21,760 was not reproduced. Short
string IDs cost no more than integers: 37.6 against 38.8 µs in the request process.

# The capacity model

**Problem.** `coengage plan` must size a cluster for a workload far beyond what we can run. Fitted on runs of at most 10M
nodes, it must predict a 50M-node run's build time, memory and serving CPU within 25%.

## The first model

It had one cost per node and per event, 20 s of serial time, and a cost per request that grew with the shard count. On
50M nodes its errors were: build time -7% on 16 workers and -58% on 64, build CPU -30%, server memory +9%, serving
CPU -37%. It assumed that workers scale perfectly, and that serving CPU is proportional to requests.

## The second model

Each quantity is a sum of terms with non-negative coefficients. `python -m benchmarks.capacity_fit` fits them to
`benchmarks/capacity_runs.toml` by relative error, ignores larger runs, and prints every run's error.

| Quantity | Fit |
| --- | --- |
| Sharded files | 164 B per user, 133 B per item, 6.9 B per event; item IDs 22 B |
| Live state | 45 B per event, and 232 B per user of the shard up to 1M users |
| Request processes | 21 µs per request, 25 µs more if its rows are remote, **169 µs per peer in each round of each batch**, 0.07 cores per active process |
| Main processes | 2.5 µs per event on each replica, also for each version's replay; 0.01 cores when idle |
| Storage and etcd | 1.2 µs per event on each node; 0.04 cores when idle |
| Build tasks | 20 µs per user, 33 µs per item, 1.3 µs per event |
| Build traffic | A part for second copies, a part for remote reads, and 3.4 B per event for each worker, up to 35 |
| Build CPU | 1.13 times the tasks, and 7.3 ns per byte of traffic |
| Partitioned stages | (CPU per thread + bytes per worker / bandwidth) x (0.70 + 0.46 x threads / partitions) |
| Training | 0.115 s x the square root of the cluster count, less the stages that it overlaps |
| Publication | 1.4 s, 5.1 s per GB of the shard, 8.4 times the IDs' bare download time, and the replay |
| Worker memory | 750 MB, and 183 B per event of the running tasks; [added later](#worker-memory-revised-after-seeing-the-50m-node-results): 70 B per reference to a fetched I-I row |

Reading the log adds its bytes over the storage nodes' bandwidth. The per-batch term was the main omission in serving: on
64 servers with batches of 10 ms, 100,000 requests/s take 25 cores and 400,000 take 36.

**Weak points.**

- Builds on separate machines cover three layouts: 5M nodes on 4 and 16 workers, and 10M on 16. Two coefficients per
  quantity nearly exhaust them. A fixed time per stage, or a serial share of the work, explained those runs worse than a
  partly idle last wave of tasks.
- All serving runs on separate machines had 16 shards and 2M nodes. The one-shard runs are local.
- Not fitted: 1 ms of CPU per pair of partitions ([build-row-reads.md](../build/build-row-reads.md); a local run with tiny tasks
  was dominated by the cost per task instead), 35 reads per operand row (from the earlier 50M-node run), an assumed
  0.15 µs to decode an event again, and 250 MB per server process.
- We knew the 50M-node results of the earlier, slower code when we chose the terms.

## Predictions for 50M nodes

Committed before we saw the current code's results. 801M events, 31% users, workers of 4 cores and 300 MB/s, 5 storage
nodes, 16 servers in 16 shards, no other load.

| | Predicted | Measured afterwards, three runs | Error |
| --- | --- | --- | --- |
| Build on 16 workers | 194 s | 173, 180 and 199 s | -2 to +12% |
| Build on 64 workers | 117 s | 93, 103 and 103 s | +13 to +25% |
| Build CPU on 16 workers | 4,917 s | 4,440 to 5,385 s | -9 to +11% |
| Build CPU on 64 workers | 5,407 s | 5,355 to 6,195 s | -13 to +1% |
| Private memory of the largest of 16 workers | 3.0 GB | 3.5 to 3.8 GB | -14 to -21% |
| The same of 64 workers | 3.0 GB | 4.3 to 4.6 GB; the median worker 3.6 to 3.9 | **-29 to -34%** |
| Server memory during a switch | 4.1 GB | RSS 5.9 and 6.1 GB, one server in each of two clusters | **-31 and -33%** |

- We blamed the 64 workers' memory on skew, since the largest of more workers is larger. That was wrong: see below.
- RSS overstates a server's memory. In a local check the main process had the shard's image mapped twice, and RSS counted
  1.5 times its size. Two versions' files plus the main process's private memory are 4.3 to 4.5 GB, which the prediction
  misses by 5 to 9%. That is a sum, not a measurement, and the run had 340 bytes per node where the fit has 270.
- Errors partly cancel. Publication was predicted at 32 s. It took 25 s without the servers' prefetching, which was off by
  mistake in the fitted runs too, and 17 to 19 s with it. Traffic was right on 16 workers, and 10 to 13% too low on 64.

These coefficients were not changed afterwards. One term was added, for worker memory.

For the full load ([full-load.md](../../measurements/cluster/full-load.md)), also before its run: **47.3 cores** in server and storage processes,
**7.4 GB** per server during a switch, and 247 s from a cut until its version is served. The model knows nothing of a
build yielding to that load.

```sh
coengage plan --users 32.5e6 --items 17.5e6 --events-per-day 40e9 --history 45m --requests-per-second 250000 \
    --refresh-interval 570s --max-batch-delay 10ms --shards 16 --servers 64 --processes 1 --storage-nodes 5 \
    --workers 24 --cores 4 --memory-gib 16 --network-gbit 2.4
```

That run measured 40.7 cores (error +16%), a peak of 7.0 GB of used memory on the fullest server machine (+6%), and 222 and
284 s for its two uninterrupted builds (+11 and -13%).

## Worker memory, revised after seeing the 50M-node results

**This is not a blind prediction.** We knew the miss, and used the 50M-node runs' memory samples to find its stage. The new
coefficient is fitted only to local runs of 2M to 4M nodes. We fitted one form of the term, once, and ran no new 50M-node build.

On 16 workers, the peak came in `aggregate`. On 64, the median worker grew from 2,354 to 3,419 MiB in `item-edges`. Up to 26
workers, the I-I operand is broadcast and mapped from disk, which is not private memory. Beyond that, each task fetches its
rows, and holds two blocks of up to 1.4M references. A local cluster shows the same (`experiments/worker_memory.py`; workers
of 2 threads, all on 3 cores; the build stops after `item-edges`):

| Nodes | Workers | Largest peak before `item-edges`, MiB | In `item-edges` | The stage's GB | Its CPU-s |
| --- | --- | --- | --- | --- | --- |
| 3M | 8, with a broadcast | 669, 671 | 634, 630 | 1.4, and 1.0 broadcast | 60 (second run) |
| 2M | 32 | 400 | 488 | 3.9 | 84 |
| 3M | 32 | 574, 592, 569 | 673, 677, 655 | 5.8 | 89, 96 (last two runs) |
| 4M | 32 | 680 | 801 | 7.8 | 112 |
| 3M | 32, with six blocks per task | 577 | 578 | 7.3 | 153 |

**Bounding it works, but was rejected** (`experiments/six-segment-blocks.patch`). A single traced task at 10M nodes
(`experiments/join_memory.py`) needs 168 MB in `sample`, and 108 MB in `item-edges` with a mapped operand. Fetching in 1, 2,
4 and 6 blocks needs 220, 225, 141 and 112 MB, and moves 136, 148, 155 and 157 MB, because a block fetches a row only once.
Each block also costs a request to every peer. On the cluster, six blocks cost 25% more bytes and about 65% more CPU in that
stage, which the oversubscribed cores probably overstate. Two more runs of it starved etcd until the controller lost its
lease, so their peaks are unusable. Large clusters already scale badly in this stage, and 4.3 GiB is about half of what
`build.task_memory` allows four tasks.

So the model has a term for it: 70 B for each reference in the running tasks' two blocks, times the share of remote rows,
unless the build would broadcast. That is the excess over the earlier stages' peak, not a row's size. Its errors on the five
fitted runs are -29 to +11%.

| Largest worker at 50M nodes | Estimate | Measured | Error |
| --- | --- | --- | --- |
| 16 workers | 3.0 GB, as before | 3.5 to 3.8 GB | -14 to -21% |
| 64 workers | 3.8 GB | 4.3 to 4.6 GB | -11 to -17% |

Both are still low. A worker's heap also grows with the number of tasks that it has run, which the model omits: at 3M
nodes, `aggregate` peaks at 670 MiB in four waves of tasks, and at about 505 MiB in one.

## A refit that we did not keep

Serving and storage became cheaper, and the live state now allocates its user hash table up front. So we repeated the local
serving and live memory runs at 3d28206, and refitted once with the same terms. The eight serving runs on separate machines
are still those of the old code.

```sh
python -m benchmarks.serving --nodes 300000 --shards 1 --rate 5000 --rate 15000
```

| Cores: earlier value, then the new median (range) | Request processes | Main processes | Storage and etcd |
| --- | --- | --- | --- |
| Idle, 4 shards; 6 intervals in 2 clusters | | 0.037, 0.027 (0.025 to 0.030) | 0.107, 0.088 (0.07 to 0.11) |
| 5,000 requests/s; 7 intervals in 4 clusters | 0.171, **0.228** (0.20 to 0.25) | 0.042, 0.039 (0.03 to 0.05) | 0.145, **0.174** (0.15 to 0.36) |
| 15,000 requests/s; the same | 0.395, **0.609** (0.58 to 0.65) | 0.105, 0.072 (0.07 to 0.12) | 0.242, 0.174 (0.16 to 0.28) |

**Requests cost more than before, because of the machine.** Its load average was 50 to 90 on 32 cores. As a control, the code
of the earlier fit (af3b6c3) ran beside the last cluster. Its request process took 59 to 67 µs per request, against 41 to 50 µs
for the new code, and 26 to 34 µs in its own earlier runs. We did not correct for that, so plans with few shards probably
overstate the CPU. Storage exceeded 0.25 cores at 5,000 requests/s in the first interval of three clusters; we did not find
the cause. Live memory rose by 5 to 12% after 60 s, and is unchanged from 240 s on.

The third full load ([full-load.md](../../measurements/cluster/full-load.md)) is in neither fit. Its build had 858M events. It loaded two versions in
600 s and replayed about 6.5 minutes for each, which is as much replay as the model has at a refresh interval of 690 s.

```sh
coengage plan --users 32.5e6 --items 17.5e6 --events-per-day 40e9 --history 1853s --requests-per-second 250000 \
    --refresh-interval 690s --max-batch-delay 10ms --shards 16 --servers 64 --processes 1 --storage-nodes 3 \
    --workers 20 --cores 3 --memory-gib 12 --network-gbit 2.4
```

| | Measured, one run | Coefficients from before the run (blind) | Refit, made after it |
| --- | --- | --- | --- |
| Cores of server and storage processes | 37.0 | 44.8 (+21%) | 44.8 (+21%) |
| Peak used memory of the fullest server | 6.4 GB | 7.27 GB (+14%) | 7.22 GB (+13%) |
| From the cut until served | 250 s | 243 s (-3%) | 243 s (-3%) |

- **The refit gained nothing at 16 shards,** where the old runs on separate machines determine the total. It only moved
  14 µs per request from the remote term to the local one (they were 25 and 21 µs). Those runs need repeating.
- The small errors of memory and time partly come from cancellation. The model assumes a full pool and a replay of 15 minutes,
  but the pool had only 15M users at the memory peak. With 6.5 minutes for the replay and for both live states, the refit
  gives 5.0 GB (-21%) and 206 s (-17%).
- The errors on the second full load and the 50M-node builds are unchanged, as are the machine counts below.

We kept the earlier coefficients, because the new local runs mostly measure contention. Commit b362bbc has the refit.

## The reference load (an extrapolation)

900M users, 2B items, 40B events a day and 250,000 requests/s, on machines of 32 cores, 256 GiB and 25 Gbit/s, need 83
machines: 48 servers in 16 shards, 28 workers, 5 storage nodes and 2 controllers. A build takes 19.9 minutes: 199 s to
send the log, 682 s of stages, 247 s to load and 64 s to replay. With 30 minutes for a build, 49 machines suffice.

That needs the `build.task_memory` of 6.4 GiB which `plan` prints. The log is indexed by 256 slots, so each of 2,048
partitions reads eight times its share. At the default of 2 GiB it is 32 times, and the build takes 32 minutes. Item IDs
are sharded at this size; the model counts that round's messages, but not its lookups. The encoder's 131,072 anchors are
probably too few ([codes.md](../build/codes.md)).

What breaks on the way to ten times that size, in order:

1. At 1.6 times, item indexes reach their limit of 3.2B.
2. Rereading the log grows with the square of its size. At ten times, it alone takes 9 hours, against a deadline of 4.
   The log needs a finer index, or the first stage a second shuffle.
3. Every storage node holds and merges the whole log. At 4.6M events/s the model gives each 5.7 cores, most of them for
   one Python process.

## The event budget and replicated lists

The model now calls the cluster's own functions for the default event budget and for replication. File sizes, live state and
task CPU are fitted to new in-process runs, with up to 155 events per user. The costs of transfers, sockets and publication
still come from release 0.4.0's runs.

| Quantity | Fit |
| --- | --- |
| User files | 160 B per user and 5.9 B per event |
| Item lists | 5.6 entries per item, and 7.2 times the square root of its mean degree |
| Live events | 28 B each. The cluster queues and item counters are calculated from their layout. |
| Tasks after the merge | 27 µs per user, 15 µs per item, 1.16 µs per event |
| One copy of a build's files | 1.8 kB per node and 52 B per event |
| A request's history | 0.45 µs times the square root of the mean events per user. The four runs, of 14 to 18.5 µs, barely determine it. |

Assumed, not measured: 0.5 µs per broadcast event on every server, and 0.6 ms per partition and group of remote files.

**The hour, derived again.** For 90 days, the fewest machines are 84, with a build of 39 minutes, and each of their 23 workers writes
30 TB a day. With the same budget, 100 machines have 39 workers, which take 31 minutes and write 18 TB a day each, or 9 TB with
`refresh_interval = "2h"`. The writes per build were not reduced. With a limit of 30 minutes the planner chose 119 machines,
because more workers and shards raise the default budget. Its default limit is 45 minutes.

**Prediction, before any run.** 10M nodes, 14 days of 160M events, then one more hour; 16 workers of 4 cores, 16 GiB and 300 MB/s,
16 idle servers in 16 shards, 5 storage nodes, no tuning:

| Event budget | Events in the graph | Cut until served | CPU-s | Worker memory | Server memory |
| --- | --: | --: | --: | --: | --: |
| The default, if each worker's disk has 35 GB or more | 2.24B | 288 s | 7,739 | 6.7 GiB | 10.0 GiB |
| 160 per user | 496M | 88 s | 2,206 | 2.0 GiB | 5.3 GiB |

## Declared memory and pruned lists

The model had been too low on memory, writes and CPU. At 150M nodes it predicted 19.7 GiB per server, and 24 GB were not enough. It now calls the servers' own
[division of the memory](declared-memory.md) and their estimate of the live tables, and counts the activities that a server keeps for its peers.
File sizes, live state and task CPU are refitted to four new runs of 2M nodes, on a busy machine.

| Quantity | Before | Now |
| --- | --- | --- |
| User files | 160 B per user, 9.9 B per event | 177 B per user, 3.7 B per event |
| Item IDs, which are integers | 26 B | 10.5 B |
| Live state | 33 B per event, and a term per user | 31 B per event, and 1.16 times the estimated tables |
| One copy of a build's files | 1.8 kB per node, 52 B per event | 1.9 kB per user, 1.1 kB per item, 46 B per event, and the term below |
| Loading | Fitted to the serial load | The download, and the [measured](../publication/overlapped-load.md) copy and validation |

**Why the writes were too low.** Small builds have few partitions, each with many events per item, so an item's ID and totals are written once for many events.
At the reference load, a partition has one event per 100 items. We ran the 2M nodes again with 1,024 partitions instead of 64, and the build wrote 25% more.
The new term is 15 B per event, times `log(1 + items per event of a partition)`. Its form is a guess, and four coefficients now rest on four runs.
A build of the reference load then writes 46 TB, instead of 29.

| Check, not fitted | Estimate | Measured |
| --- | --: | --: |
| A server's peak: 2.5M nodes, two resident versions | 1,645 MiB | 1,724 MiB |
| Its share of the list entries | 37% | 31% |
| A server's peak: 1.25M nodes, swaps and faults | 1,082 MiB | 1,262 MiB |
| 150M nodes, release 0.5.1: the stages | 173 s | 442 s |
| Their CPU time; their bytes | 15,900 s; 1.06 TB | 26,300 s; 1.45 TB |

The last two rows remain wrong. That build's workers were idle for half of the time, waiting for reads that have since moved to threads, so we did not fit the model to it.
It needs a new run on separate machines.

**The target of 80 machines is missed: the plan has 107.** Servers fell from 87 with 3 replicas to 44 with 4. But the limit of 10 TB of writes a day now needs 56 workers
instead of 36. Without that limit, 26 suffice, and the plan has 81 machines.

## Single copies and the row cache

The plan has 80 machines: 29 workers, which write 138 bytes per event, instead of 56 with 310. The build now
[writes less](../build/single-copies.md), and the 310 were also too high, for two reasons:

- The run with 1,024 partitions counted `split`, whose 19 bytes per event a steady-state build writes only for its new events.
- The logarithm grew without bound, although a partition reports an item at most once per event. The term is now `x / (x + 10)`, also a guess.

The bytes on the network now follow the written bytes and the [row cache](../build/row-cache.md). The earlier releases' runs still give the CPU time per byte
and the parallel time, from their own measured task time and bytes. Task times come from a busy machine, so they are too high.

**Prediction for 150M nodes on 48 workers, before the run:** 170 s of stages, 850 GB and 15,800 CPU-s. It took 206 s without its attribute, and moved 880 GB.

## The ring, changed words and swaps

**The target of 80 machines is missed: the plan has 84,** with 52 servers in 13 shards, 25 workers, 147B events and 24% of the list entries. The 80 above rested on too small a live event.

| Quantity | Before | Now | Source |
| --- | --- | --- | --- |
| A live event | 31 B | 31 B, and 28 B over the square root of the events per user: 44 B at the reference load | Counted from the blocks' layout for the generator's users. Two new runs, of 22 and 46 events per user, differ by -1 and +2%. |
| The ring suffices if | It is under three quarters full at the switch | That holds when the build is due, and it doesn't wrap before the switch | A server requests no build while one runs. |
| Request processes | The fewest for 6,000 requests/s each | The servers' default, one per two cores. That costs the reference plan 0.5 points of the list entries. | At 150M nodes, 6,000 requests/s would have taken a whole core. |
| Servers | One replica is down | Also half of them, if the version is swapped | It changes no plan of the reference load, even at 750,000 requests/s. |
| A request | 21 µs, its history, and messages in rounds | 50.5 µs at 52 events per user, and 0.056 cores per process. Forwarding adds 18%. | [Two rates on an idle machine](../../measurements/requests/default-serving-on-format-7.md), which two coefficients exhaust. The 18% is from the first run below. |
| A main process | 2.5 µs per own event, and an assumed 0.5 per other | 1.46 µs, and 13 ns per received byte up to the streams' limit | [The ring](../live/event-ring.md) and [changed words](../live/changed-words.md) |
| Ingest | Omitted | 1.2 µs per event | [The write path](../log/ingest-process.md), on a busy machine |
| Loading and the replay | A busy server's threads; one thread | All threads in a swap; at most 2.0M events/s | The ring's restart on 6 cores |
| A stage | No lower bound | At least its tasks at 170 a second | The second run below. It binds in none of the plans here. |

**What binds is the ring,** of 16 GiB on a server of 256. The files alone would fit 11 shards, and 76 machines. The 25 workers follow from the limit of 10 TB of writes a day.

| Shards, with 25 workers | Machines | Live events at the switch | With a refresh every 2 hours |
| --- | --: | --: | --- |
| 13 | 84 | 14.1 GiB | Fits |
| 12 | 80 | 15.6 GiB | Servers request each build about 2 minutes early |
| 11 | 76 | 17.0 GiB | They request it about 13 minutes early |

A refresh every 105 minutes needs 79 machines, and keeps 146.9B events and 22% of the entries. We kept the planner's two default intervals, and its rule against early builds.
The other half of the live memory, 16 GiB, is for new item IDs and changed attributes. A ring of five eighths would allow the 76 machines, but we have not measured what those parts need.
The model counts the mean event rate, equal rings and no new users, which all favor the plan.

The small runs in sessions had 35 to 39 B per event after 60 and 240 s, because only a part of their users had been active. We did not fit to those: in two hours, sessions spread over far more users.

## Two runs of 150M nodes

Neither is fitted, except for the two values named above. [The first](../../measurements/cluster/150m-nodes-on-pruned-lists.md) ran 983d3147 on 24 servers, with the
earlier live state and build. The second ran 7e22efa5 on 40. Both had 48 workers. A single error means that the corrections left it unchanged.
CPU times omit the tunnel, and the estimates assume routing clients. A server's memory is that of its whole machine, which used 0.4 GiB before it started.

| | First run | Error before, after | Second run | Error before, after |
| --- | --: | --: | --: | --: |
| A server's memory under load | 15.9 GiB | -14, -11% | 19.8 GiB | -5% |
| The same after an overload | | | 22.1 GiB | **-14, -13%** |
| List entries kept | 37% | +8% | 89.5% | -3% |
| A version on a server's disk | 10.3 GB | +1% | 17.1 GB | 0% |
| The stages | 378 s | -55% | 220 s | -23% |
| The tasks' CPU | 14,200 s | -42% | 9,190 s | -11% |
| The workers' CPU | | | 15,200 s | +4% |
| Bytes moved; written | 1,310 GB | -35% | 890 GB; 610 GB | -5%; -14% |
| The largest worker's private memory | | | 9.9 GiB | -18% |
| The fullest worker's disk, in a first build | | | 10.1 GiB | +45%, as it counts two kept versions |
| An idle publication | 55 s | -38% | 118 s | -54% |
| Request processes | 39 cores, routed | -69, -58% | 57 cores | -73, -66% |
| All server processes | 63 cores | -66, -60% | 101 cores | -72, -69% |

- **Memory meets its 10% only in the second run, before the overload.** Then each ingest process grew from 0.1 to 1.9 GiB. A main process had 0.9 GiB, where it declares 0.2.
  The model counts what a server declares, so both came out of the slack.
- **The servers' CPU is three times the estimate.** A request took 157 and 228 µs there, against 55 to 58 on the fitted machine. The machines were slower and their batches
  smaller, and we did not separate the two. The second run's main processes, of 1.1 cores, also had a costly refill that a984da1a removed, and streams of 40 MB/s instead of 16.
  Three times the reference plan's 79 cores would still be a seventh of its servers' cores.
- The second build had 14 s for its attribute, which the model omits. A build time that is as far off at the reference load would take 51 minutes instead of 40. That exceeds the
  default `--build-time`, and fills the ring to about 15 GiB.
- The model's publication is that of one server at the network's full rate. The first run's median server had its files after 31 s, and the commit waited for slower ones.

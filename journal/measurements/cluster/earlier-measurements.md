# Measurements of releases 0.2.0 to 0.4.0

The commands are those of release 0.4.0. [The benchmarks page](../../../docs/benchmarks.md) has the current figures.

Run the commands in a checkout, after `make install` and `.tools/bin/uv sync --all-groups`, with `.venv/bin/python`. The
serving benchmarks need a C compiler, and the peer needs `redis-server`. Workloads come from `coengage generate` unless
a dataset is named.

"Local" is one virtual machine with 32 AMD EPYC vCPUs, over loopback. "Busy" marks figures taken while other jobs ran on
it; those vary by up to a factor of two. "Separate machines" are virtual machines with 4 GiB per core, whose tunnelled
network moves about 300 MB/s per machine, costs up to two of its cores, and has a round trip of 2 to 5 ms.

## Serving

The figure is correct responses per CPU-second, counting all the cluster's processes. Requests ask for 200 candidates as
JSON. They arrive open-loop as a Poisson process with Zipf-distributed users, beside 1.85 ingested events each. Latency
counts from the scheduled arrival, and a sample of responses is compared with a plain reference implementation. The peer
serves the same lists from Redis behind FastAPI, without ingest. Each row has the range of three local runs on 10M nodes,
on the Zen 3 machine named by its letter. A to C ran release 0.3.0. Clients send to any server, except in the "routed" rows, where they send
to the user's shard as the Python client does (`--route`).

| Shards x request processes | Requests/s | p99, ms | Responses per CPU-second | Comparison in the same runs |
| --- | --: | --- | --- | --- |
| 8 x 1 (A) | 100,000 | 37 | **19,223 to 20,221** | 15.7 to 16.2 times the peer's 1,225 to 1,251 |
| 8 x 1, routed (A) | 100,000 | 35 to 36 | 19,652 to 20,895 | |
| 8 x 1 (D) | 100,000 | 37, 37 and 93 | 19,878, 19,771 and 14,556 | The host was busy. Release 0.3.0 had 16,790 to 19,820, at 37 to 42 ms |
| 8 x 1 (D) | 5,000 | 30 to 31 | 4,443 to 4,702 | |
| 2 x 1 with 2 replicas, the default of `up`; 1M nodes (D) | 5,000 | 30 to 32 | 6,001 to 8,272 | |
| 16 x 1 (A) | 130,000 | 39 | 14,925 to 15,697 | 74 to 81% of 8 shards |
| 16 x 1 (B) | 130,000 | 37 | 15,975 to 16,336 | |
| 16 x 1, routed (B) | 130,000 | 37 | 17,183 to 17,517 | |
| 1 x 8 (C) | 160,000 | 34 to 35 | 23,114 to 25,191 | 21.1 to 23.2 times the peer's 1,067 to 1,174 |
| 1 x 1 (E) | 17,000 | 32 to 34 | 17,953 to 19,394 | |
| 1 x 1 (E) | 5,000 | 29 to 30 | 13,134 to 15,000 | |

```sh
python -m benchmarks.serving --shards 8 --rate 100000 --peer
python -m benchmarks.serving --shards 1 --processes 8 --rate 160000 --peer
```

| Measurement | Result |
| --- | --- |
| String IDs of up to 12 bytes (`--string-ids`); 10M nodes, four runs, busy, release 0.2.0 | 97% of the figure for integer IDs (86 to 100%) |
| UUIDs (`--uuid-ids`); 3M nodes, five runs, busy | 89% of the figure for integer IDs (70 to 115%) |
| Efficiency of each of 8 request processes, relative to a single one, at 17,000 requests/s each; three runs (C) | 88% (77 to 91%) |
| Serving files of 10M nodes | 269 bytes per node |

Under load, the median latency is about `serving.max_batch_delay`. At lower rates, batches are smaller and a response costs
more, especially with many shards, so use the fewest shards that fit in memory. These figures are for keep-alive GET
requests without TLS or `security.encrypt_data`.

### Request styles

`python -m benchmarks.request_styles --directory styles` needs `wrk`. Its clients are closed-loop, on the default cluster of `up`
with 1M nodes and no ingest. Each row has the range of three runs of 2 s on machine D.

| Request | Connections per server | Lists/s | p99, ms | Lists per CPU-second |
| --- | --: | --- | --- | --- |
| GET | 4 | 13,300 to 16,800 | 3 to 4 | 4,056 to 4,953 |
| GET | 64 | 41,500 to 52,000 | 10 to 12 | 12,879 to 16,188 |
| GET | 256 | 52,200 to 63,000 | 39 to 41 | 16,322 to 19,130 |
| GET with counts from 150 to 250 | 64 | 38,100 to 43,400 | 12 to 13 | 11,797 to 13,486 |
| POST | 64 | 41,600 to 50,400 | 10 to 13 | 13,115 to 16,042 |
| POST with 20 `exclude_items` | 64 | 20,800 to 32,400 | 15 to 22 | 5,989 to 9,284 |
| GET on a new connection each | 64 | 16,400 to 24,000 | 15 to 23 | 4,089 to 6,024 |
| The batch route, 100 users each | 2 | 58,900 to 76,300 | 16 to 23 | 11,998 to 15,657 |

On a busy machine, an API key had no measurable cost, and TLS (`--tls`) doubled that of a GET. A TLS handshake took about 5 ms of CPU, so
reuse connections. Batching can lower the throughput of a slow closed-loop client, such as one Python process, by up to 40%.

### Disturbances and overload

`python -m benchmarks.serving_tail`, local, 10M nodes in 4 shards with 2 replicas. The disturbances run at 80% of the
capacity with one replica down, with a generator that routes and retries like the Python client. Their figures are the p99
of the worst 10 s window. A capacity is the highest rate found without failures at a p99 of at most 50 ms.

| | Run 1 | Run 2 | Run 3 |
| --- | --: | --: | --: |
| Capacity with one replica down, requests/s | 127,000 | 118,600 | 127,000 |
| No disturbance | 35 ms | 35 ms | 35 ms |
| One user in half of the requests | 38 ms | 38 ms | 39 ms |
| One item in half of the events | 36 ms | 35 ms | 36 ms |
| 5,000 new connections to one server | 37 ms | 37 ms | 37 ms |
| Version switch by a rollback, with no build running (release 0.3.0) | 37 ms | 36 ms | Not measured |
| Killed and restarted replica | 39 ms | 38 ms | 39 ms |
| Replica paused for 12 s | 39 ms | 38 ms | 38 ms |
| `pool_degraded` responses during the kill / the pause, of about 4M / 3M | 0 / 3 | 0 / 3 | 2,582 / 3 |
| `AsyncClient` sending 2,000 requests/s of that load, p99 over the 40 s of the kill / the 30 s of the pause | 40 / 39 ms | 39 / 39 ms | 41 / 39 ms |
| Unloaded p50 | 0.87 ms | 0.88 ms | 0.86 ms |
| Capacity for clients that neither route nor retry, requests/s | 136,000 | 136,000 | 136,000 |
| Answered per second at twice that rate | 162,500 | 157,700 | 174,500 |
| Their p99, and the mean time to a 503 | 69, 22 ms | 71, 23 ms | 69, 22 ms |

Every request was answered and every event batch acknowledged during the disturbances. Under overload, the answered requests
miss the 50 ms limit. The runs share one cluster (`--directory`), so each starts with the events of the earlier ones. In run 3,
replaying them outlasted the 40 s of load.

### Rollback and version switch

The same benchmark with `--nodes 1000000 --shards 1 --max-rate 66000 --scenario version-switch --scenario standby-rollback --no-overload`,
on 8 cores, busy. Each run had a new copy of the cluster, and no request failed or was degraded.

| Three runs | Duration, s | p99 of the worst 10 s, ms | That p99 with `--shards 2 --max-rate 90000` on the same cores |
| --- | --- | --- | --- |
| Rollback from the standby, about 35 s after a switch | 4.7, 5.0, 4.3 | 32, 33, 37 | 59, 38, 54 |
| Rollback that loads the version, as a publication does | 11.3, 10.6, 12.2 | 32, 34, 75 | 48, 39, 65 |

The 75 ms window began 8 s after its switch. A busy server replays about 0.8M events/s, which determines the time of a longer rollback.

During a switch, requests without `min_version` wait for etcd. These local figures are that wait alone, with an emulated round trip of 4 ms
and all nodes on 8 cores, busy: `unshare --net python -m journal.experiments.switch_wait --servers 16 --switches 6`.

| Range of three runs' medians, ms | 16 servers | 64 servers |
| --- | --- | --- |
| Period in which requests wait | 70 to 84 | 138 to 201 |
| Mean wait | 25 to 26 | 52 to 104 |
| Longest wait | 47 to 56 | 175 to 262 |

### The reference load on separate machines

64 servers of 3 cores in 16 shards served a 50M-node graph at 250,000 requests/s and 463,000 events/s, with 2.0M users a minute
entering the pool. Builds ran, and a server, a worker, a storage node and the leading controller lost power. Each column is one run of
`python -m benchmarks.remote_load`, with `serving.max_batch_delay = "10ms"` and `serving.live_memory = "4GiB"`. Its generator
routes, hedges and retries like the Python client, and also pipelines. It checks each response's length, flags and version, but not its ranking.

| | 10 minutes | 30 minutes, on commit c1302d1 |
| --- | --- | --- |
| Storage nodes and workers | 3 and 20 | 5 and 24 |
| Publications | A build, and a rollback 15 s later | 3 builds |
| Pool at the end | 21.4M users | 31.6M users |
| Latency | p50 22 ms, p99 63 ms | p50 23 ms, p99 75 ms |
| p99 by minute | 48 to 58 ms in 8; 75 and 128 ms in the 2 in which servers began to load a version | 46 to 56 ms in 22; 82 to 232 ms in the 8 around publications |
| Responses | All 150.0M answered; 0.05% `pool_degraded` | All 439.7M answered; 0.03% `pool_degraded`. One of 32 clients was lost with its records |
| Events | All acknowledged, p99 0.65 s | All acknowledged, p99 0.41 s |
| Server cores in coengage / in the machines' networking and kernel | 35 / 62 | 37 / 64 |

In steps of 12 s after the longer run, 390,000 requests/s had no failures, at a p99 of 183 ms. Timeouts began at 580,000, and at most 713,000 a
second were answered. The busiest server then moved 300 MB/s, which is its machine's limit, while no request process exceeded 0.65 of a core.

## Ingest

| Measurement | Result | Command |
| --- | --- | --- |
| 1.4M events/s over HTTP, 3 storage nodes, 4 servers, local runs of 20 s | None refused or lost; p99 acknowledgement 160, 165 and 167 ms. On a machine that returns free memory to its host, 205 to 480 ms in six runs | `python -m benchmarks.ingest --seconds 20` |
| Storage, etcd and 16 servers at 60,000 events/s without requests, three busy runs on 4 cores | 0.81 to 0.87 cores; p99 acknowledgement 251 to 293 ms | `python -m benchmarks.ingest_cost --shards 16 --seconds 30 --rate 60000` |
| The same with 4 servers at 463,000 events/s, two busy runs | 1.5 to 1.6 cores; p99 273 and 276 ms. In one pair of runs with credentials, `security.encrypt_data` added 9% of CPU | `python -m benchmarks.ingest_cost --shards 4 --seconds 30 --rate 463000` |
| The slowest acknowledgement after a power cut of etcd's leader at 463,000 events/s, on an emulated network | 2.2 to 3.4 s in 10 cuts at a round trip of 6 ms. At 30 ms, 3.2 to 4.8 s in 7 cuts, and 6.4 s in one | `unshare --net python -m journal.experiments.log_contention cut-leader --round-trip 0.03` |
| Validating and encoding on one core, batches of 1,000 (of 100), busy | Arrow 2.9M to 4.0M (0.78M to 1.03M) events/s in six runs; JSON 1.0M to 1.3M (0.37M to 0.63M) in three | `python -m benchmarks.ingest_encoding` |
| An import of 1M events/s while each node in turn is paused for 10 s, one busy run | The slowest batch took 2.6 s; no row was stored twice | `python -m benchmarks.ingest_pauses` |
| Replaying the log on one server of 16 shards, without the network, three busy runs | 1.06M to 1.18M events/s | `python -m benchmarks.log_replay` |
| A sustained import, which compaction bounds, one busy run | 2.6M events/s; 9.6 bytes per merged event | `python -m benchmarks.log_compaction` |
| From the acknowledgement to a default response of the cluster, 500 trials each for 1 to 3 engagers, busy | p99 30 to 38 ms. With one engager 268 ms, and 4 items never appeared | `python -m benchmarks.trend_latency --nodes 100000` |
| A pool of 30M users at 463,000 events/s, without reading the log; one local run of all 16 shards, and two busy runs of 2 | 0.46, 0.48 and 0.42 cores, and 30.7 GB, per replica set | `python -m benchmarks.active_pool` |

Each `POST /v1/events` has a fixed cost, so send batches of 2,000 events or more at high rates.

## Build

| Measurement | Result | Command |
| --- | --- | --- |
| 50M nodes and 802M events, from the cut until served. Separate machines: 16 workers of 4 cores, 5 storage nodes and 16 idle servers | 173 and 180 s; a cluster's first build of that size took 199 and 210 s. Per node: 89 to 95 CPU-µs (first builds 108) and 5.8 kB of traffic | `python -m benchmarks.build_remote`: `record-usage` on each machine, then `measure-build` and `print-report` |
| The same on 64 workers | 93, 103 and 103 s, with identical output. Publication takes 18 s at either size, and traffic grows to 8.0 kB per node | |
| The same on 16 workers, without the viral item and the bots | 173 s (177 with a controller's restart), and the largest worker's peak memory is within 3% | |
| Lists with them | The viral item has a full list. One user of 15.5M has no similar user, and none is in more than 0.002% of the lists | `check-lists` |
| The same with one of 16 workers killed, paused or ten times slower; one run each | 203, 191 and 186 s, against 175 s on other machines, with identical output | `inject-fault` |
| Slowest task over the median, in a build's worst stage | 2.4 to 3.1 on 16 workers and 1.9 to 2.5 on 64. The machines' speeds differ by up to a factor of two | |
| A worker's peak memory at 50M nodes, without mapped files | 3.6 GiB (4.3 on 64 workers). With `build.task_memory = "512MiB"`, 2.1 GiB, and the build takes 265 s | |
| 5M nodes on 16 such workers | 32, 34 and 34 s, at 95 to 100 CPU-µs per node (first build 117) | |
| 1M nodes on 8 local workers of one thread, without tuning, busy | 18.3 to 24.2 s in three runs. With one worker ten times slower 20.8 to 23.7 s, paused 22.5 to 22.8 s, killed 19.4 to 22.6 s. All outputs are identical | `python -m benchmarks.build --nodes 1000000 --workers 8 --threads 1 --no-tune --fault slow --fault pause --fault kill` |
| A build that tunes, on a warm cluster with the defaults of `coengage up` | 1M generated events: 12.8, 13.6 and 17.6 s, of which tuning takes 6.5 to 9.3 s. On 8 cores, busy: 13.5, 14.6 and 14.9 s. Gowalla (810,000 events) on 14 cores, busy: 9.0, 9.4 and 9.8 s | `python -m benchmarks.tuning [--log FILE]` |
| 1M nodes on 4 local workers of one thread, alternating with the tag `baseline`, busy | 34, 28 and 27 s, against 48, 45 and 40 s | `python -m benchmarks.build --nodes 1000000 --threads 1` |
| CPU on 2M nodes relative to `implicit`'s item-kNN fit, which doesn't sample; three runs, busy | Sampling and I-I 0.11 to 0.15; a whole build 0.46 to 0.55; a DuckDB self-join 4.5 to 6.4 (extrapolated) | `python -m benchmarks.build_peers` |
| Mass of the exact PageRank top 50 that the lists of a large graph capture | 0.998; between 0.980 and 0.996 for each pair of node types | `python -m benchmarks.build_pagerank` |

## Quality

Recall@20 / recall@200 in percent, with default settings: `python -m benchmarks.quality splits DATASETS`. The baseline is
the best of ALS, item-kNN and RP3beta for each figure, tuned on the test split; `--baselines` runs such a grid. A build
tunes only on its own log, but the formulas and defaults were developed on these five datasets.

| Dataset | coengage | Best baseline | Ratio | Top 1% of items: share of candidates / of engagements |
| --- | --- | --- | --- | --- |
| Gowalla (the LightGCN split) | 18.70 / 48.7 | 18.65 / 48.6 | 1.00 / 1.00 | 12.3 / 12.7 |
| Tmall (a random 20%) | 15.46 / 40.2 | 14.01 / 39.1 | 1.10 / 1.03 | 6.6 / 6.8 |
| CI&T DeskDrop (each user's last 20%) | 31.75 / 68.2 | 12.11 / 41.4 | 2.62 / 1.65 | 9.4 / 8.6 |
| TikTok (the DiffMM split) | 10.03 / 32.0 | 10.60 / 31.0 | 0.95 / 1.03 | 30.6 / 12.3 |
| MovieLens small (each user's last 20%) | 14.76 / 48.9 | 12.31 / 49.2 | 1.20 / 0.99 | 21.0 / 15.6 |

The baselines ignore time, which explains most of the lead on DeskDrop. On Tmall, event weights raise the recall@20 of
liked or purchased items from 18.53 to 18.65 (`python -m benchmarks.quality event-types DATASETS`).

A replay builds once, and then feeds live events to coengage and to both baselines:
`python -m benchmarks.quality replay DATASETS --seed 11 --nodes 60000`.

| Log | coengage | Item-kNN | Time-decayed popularity | Ratio to the better one |
| --- | --- | --- | --- | --- |
| Steady traffic | 19.2 / 46.1 | 13.8 / 45.4 | 4.3 / 15.6 | 1.39 / 1.02 |
| A viral item | 24.4 / 48.9 | 13.3 / 43.2 | 10.0 / 20.3 | 1.84 / 1.13 |
| A trend after the build | 23.3 / 52.1 | 10.3 / 34.1 | 3.8 / 16.2 | 2.27 / 1.53 |
| Bots | 18.9 / 45.0 | 13.4 / 44.5 | 4.4 / 14.9 | 1.41 / 1.01 |
| Many new users | 19.0 / 42.8 | 12.8 / 38.4 | 4.6 / 17.0 | 1.48 / 1.11 |
| DeskDrop, where 90% of the test items are newer than the graph | 41.3 / 52.2 | 0.6 / 2.6 | 49.8 / 56.6 | 0.83 / 0.92 |

U2U2I from cluster codes reaches 94 to 99% of the recall@20, and 127 to 143% of the recall@200, of exact nearest neighbors
over a quiet pool. Over a busy pool it reaches 75 to 79% and 87 to 93%. A request costs 0.10 to 0.39 of the CPU of the
cheapest comparable faiss IVF search (`python -m benchmarks.codes`, 1M and 3M nodes, one run each).

## Client

`python -m benchmarks.client`, busy: `AsyncClient` makes 7,944, 8,000 and 10,912 requests per CPU-second, and the blocking
`Client` 1,506 to 1,871. The first makes 64 concurrent calls and the second sequential ones, which explains most of the difference.
The latency during faults is [above](#disturbances-and-overload).

## Faults

These commands record clients while nodes fail, and check that history against the [guarantees](../../../docs/guarantees.md). They need
root, nftables and libfaketime. On 856962d, the last change to the cluster's code, 290 faults caused no violation in 2.1M
operations and 1,239 versions. Up to 20 clusters saturated one machine with 32 cores, which lengthens the pauses.

| `python -m` | Faults | Longest pause in ingest |
| --- | --- | --- |
| `benchmarks.faults` | 236 kills, pauses, partitions, clock jumps, and old, empty, full or damaged disks. 55 each with `--busy` and `--rollbacks`. | 4.1 s for a fault of one node |
| `benchmarks.storage_faults` | 51 on 1, 3 and 5 storage nodes: power cuts that lose unsynced writes, damaged checkpoints, and crashes or full disks during a checkpoint or a database transfer. Also 3 upgrades from 0.3.0 under load: rolling, with a full stop, and after a power cut. | 24 s for a restart of all nodes, which stay down for up to 8 s |

Limits: some faults [make the cluster continue from an old disk](../../../docs/guarantees.md#storage-recovery), or wait
for the absent node. The pauses exclude them, and nothing is checked from such a fault until the first build after its
salvage, 549 s in all. The 52 faults on separate machines, without a violation, date from before 0.2.0.

`python -m benchmarks.fault_mutations` breaks the product in 16 ways, and the checker detects each. It missed two of them
while the machine was saturated. [All runs](promise-check.md).

## Resources over many versions

`python -m benchmarks.soak --versions 150`, one run on 4 cores, busy: no role's memory, disk, open files or threads, nor
etcd's size, grew by 5% in the last 30 versions. Memory grew by 1.4% on the storage nodes, 1.3% on the servers, 1.2% in etcd and at most 0.2% elsewhere.

`python -m benchmarks.disk_use`, one run: a cluster with 1M graph nodes, 4 workers and 2 shards of 2 replicas takes 8.6 GB of
disk between builds and 12.5 GB during one. With `--exportable-versions 0`, it takes 4.0 and 9.4 GB.

`python -m benchmarks.full_disk`, one run: after an import without a controller has filled the storage disks, merges free
them 8 s after a controller starts.

## Size

A cluster of 304 nodes builds and switches versions, as local processes and, on earlier code, on 64 separate machines
(`python -m benchmarks.cluster_size`). etcd then uses 0.5 to 1.1 cores in all, and the controller at most 0.28. Losing a
tenth of the servers and workers at once restarts the running build, which then takes 36 s instead of 16, and fails no
request (local processes, 100,000 graph nodes, one run). No response was `pool_degraded`.

```sh
coengage plan --users 900e6 --items 2e9 --events-per-day 40e9 --requests-per-second 250000
```

This **extrapolation** gives 83 machines of 32 cores, 256 GiB and 25 Gbit/s (48 servers, 28 workers, 5 storage nodes and 2
controllers) and a build of 19.9 minutes, with the `build.task_memory` that it prints. The model is fitted to runs of at most
10M nodes (`python -m benchmarks.capacity_fit`). Its errors on 50M nodes, over three builds each:

| Estimate | 16 workers | 64 workers |
| --- | --- | --- |
| Build time | -2 to +12% | +13 to +25% |
| Build CPU | -9 to +11% | -13 to +1% |
| Memory of the largest worker | -14 to -21% | -11 to -17% |

The last figure is not a blind prediction. Its term, for the rows that tasks fetch on more than 26 workers, was added after those
builds. Without it, the error is -29 to -34%.

Its errors on the reference load on separate machines, one run each ([commands](../../decisions/memory/capacity-model.md)):

| Estimate | 30-minute run | 10-minute run, newer code |
| --- | --- | --- |
| CPU of server and storage processes | +16% | +21% |
| Peak memory of a server | +6% | +14% |
| Time from the cut until served | -13 to +11% | -3% |

The memory errors predate the standby, in both the model and the servers. Neither run is fitted. The shorter one had half the pool and under half the replay that the model assumes, which hides
underestimates of about 20% in memory and time. The serving coefficients come from slower code than today's.

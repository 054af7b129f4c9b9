# The full load with replicated lists

## Problem

Release 0.4.0 missed a p99 of 50 ms at 250,000 requests/s on 192 server cores, and answered at most 713,000 a second
([full-load.md](full-load.md)). [A model](../../decisions/memory/read-placement.md) predicted that replicated lists would meet it. This entry measures the product.

| Target | Result |
| --- | --- |
| Routing clients on 128 cores: p50 8 ms, p99 30 ms, and 50 ms in every minute | Met in one run of 8 minutes on 120 cores: 4.8, 24.5 and 49.8 ms. Its second version needed an explicit memory budget. |
| Least-busy clients: p99 50 ms | 49.8 ms in two runs, **without a publication**. With one, short runs gave 63 and 107 ms. |
| Only the hot lists replicated, on 192 cores: p99 50 ms | **Missed:** 95 and 98 ms |
| 1M requests/s for three minutes on 400 cores: p99 50 ms | Met in one run: 30 ms |

## Setup

| Role | Virtual machines | Cores each |
| --- | --: | --: |
| Server, in 8 shards | 24; later up to 80 | 5, with 19.6 GiB |
| Storage | 3 | 8 |
| Worker | 24, later 23 | 4 |
| Controller | 1 | 2 |
| Request clients | 27 to 98 | 2; 23 of the 98 had 4 |
| Event clients, and the reference check | 4 and 1 | 2 and 3 |

The machines share their hosts, their speeds differ by up to a factor of two, and their network is a tunnel on their own cores.
Traffic between nodes used TLS, and the public port plain HTTP. We replaced one server whose host stole 3 of its 5 cores.
Between runs we dropped nine client machines whose p99 was far above the others', most of them also with a fixed response. No run's result omits a client.

- **Series 1** is 59932a5 with two request processes, which 6a0c409 then made the default. Unless noted, clients route as in bae4e0b.
  The 56 added servers also had 43fdd9d.
- **Series 2** is 50c4bc9 with 6726814. Its storage nodes still ran 59932a5.

Both rank with item queues. Neither has the fusion network, because no build tuned this graph.

```sh
coengage generate --nodes 50000000 --user-share 0.65 --part I 24 --output-directory log && coengage import log
python -m benchmarks.remote_load send-events URL... --part I 4 --seconds 3600 --output events.json.gz
python -m benchmarks.remote_load send-requests URL... --part I N --start-time T --seconds 480 --style routing --output I.json.gz
python -m benchmarks.remote_reference_check URL... --config controller-0.toml --directory files
python -m benchmarks.remote_load report *.json.gz
```

`benchmarks.server_machine` records CPU and memory, throttles a server, and serves the fixed response on the servers' machines.

**The workload.** 30M active users out of 32.5M leave no room to choose sessions by activity. So every user has one session of 45 s per
952 s, and activity decides how many requests and events it has. 13% of the requests come from the users whose session is just starting. The median
requesting user has about 68 events in the imported log. The measured pool was 30.9M users, of whom 2.0M entered per minute. Ingest ran at 463,000 events/s
in every run, so the graph grew from 802M to 1,978M events. Latencies are the upper bounds of buckets that are 3% wide.

## Routing clients

Series 1, 24 servers, 27 clients, 8 minutes. All 120.0M requests were answered, 0.03% were degraded, 1.2% were hedged, and 121 were
retried after a 503. All 223M events were acknowledged, with a p99 of 0.69 s. p50 was 4.8 ms and p99 24.5 ms.

| Minute | What happened | p99, ms | Worst 10 s |
| --: | --- | --: | --: |
| 1 | For 53 s, one server's processes were stopped for 2 of every 3 ms. A build ran. | 15 | 16 |
| 2 | Servers began to download 6.5 GB each. | 17 | 20 |
| 3 to 6 | They downloaded, loaded and replayed, all at once. | 17, 22, 24, 21 | 56 |
| 7 | The switch. 15 s later a server lost its network and its power. It restarted after 25 s. | **49.8** | 78 |
| 8 | That server was ready 71 s after its restart. | 28 | 39 |

The power cut kept the server's unsynced writes. In the 20 slow seconds after it, most slow requests went to the shard's two other replicas.
Loading one replica group at a time was planned for publications. These figures don't need it, so it was not built.

| Mean cores, of 120 | Busy | Request processes | Main processes | Stolen |
| --- | --: | --: | --: | --: |
| The whole run | 70.6 | 27.8 | 15.8 | 4.3 |
| The first minute | 54.4 | 22.1 | 7.9 | 4.6 |
| While loading | 79.5 | 28.5 | 23.5 | 3.6 |
| Series 2, steady | 53.4 | 18.7 | 7.4 | 6.1 |

The rest of the busy time is the tunnel and the kernel.

## All short runs on 24 servers

Each cell is p50 / p99 in ms of one run of 8 to 15 s at 250,000 requests/s, unless it gives a duration.

| State | Routing | Least busy | Random | Fixed response: routing; least busy; random |
| --- | --- | --- | --- | --- |
| 17d0ec5, **one** request process, two servers down and one starved | 33 / 212* | 21 / 75 | | 3.3 / 29; 3.5 / 38 |
| Series 1, downloading | 14 / 125* | 22 / 107 | | 6.1 / 30 |
| Series 1, loading | 8.5 / 54*, 8.2 / 53*, 8.2 / 51, 6.5 / 48*, 5.8 / 35, 5.9 / 37* | 21 / 63 | | 3.6 / 28 |
| Series 1, steady, one slow client of 28 | 5.4 / 28, 4.5 / 25* | 14 / 44, 14 / 47 | | 3.0 / 21 |
| Series 1, steady, 56 clients | 5.3 / 22 | 15 / 49.8 (60 s) | 14 / 104 | 3.0 / 17; 3.0 / 19; 3.1 / 25 |
| Series 2, steady, 54 clients | 5.3 / 18, 5.4 / 20 | 17 / 49.8 (120 s) | 18 / 104 | 3.1 / 14; 3.0 / 15 |

\* The client still sent a busy shard's excess to other shards.

- **One request process was saturated,** at 0.9 of a core, while half of each machine was idle. The default is now one per two cores.
  The first row also lacks servers, so it doesn't isolate that gain.
- **The first three rows overstate p99.** Each client machine started the next run's Python process during the current run, and even the fixed
  response's p99 then rose from 16 to 33 ms. Later series start all processes beforehand.
- **Wrong guess: that overflow to other shards was a feedback loop behind those figures.** Alternating runs show no difference. We removed
  it anyway: the user's shard ranks every request now, so the overflow relieves that shard only of JSON and sockets. We did not measure a hot user without it.
- Paced downloads had receive buffers of up to 31 MB, which let a whole file arrive at once. 43fdd9d limits them to 128 KiB. Its gain in latency is
  **not measured**. 56 idle servers with it downloaded 6.5 GB each within 75 s.

**Least-busy clients have no margin.** 0.88% and 0.96% of their requests took over 50 ms, and the two minutes of the second run had 51 and 48 ms.
The same machine had 36% and 42% of those requests, and the slowest three had 67% and 70%. With random clients, it had 65% and 45%. Each client sees only about three
outstanding requests per server, which says little about a server's load. Servers used 65 to 66 busy cores. Not tried: a third request
process, a shorter batch interval, and fewer balancers.

## Only the hot lists replicated

Series 2 with `serving.replicated_memory = "330MB"`: 3% of the list bytes were on every server, and the item IDs were sharded. Routing clients:

| Servers | Run | p50 / p99, ms | Busy cores |
| --- | --- | --- | --: |
| 32 of 5 cores | 6 s | 48 / 121 | 93 |
| 64 with 3 cores online; half of them still had two request processes | 20 s, twice | 42 / 98, 41 / 95 | 124 |

Every request was answered. We lost the records of a three-minute run on the 32 servers by stopping its clients too early. The CPU figure and the following profile are from that run.

**The bottleneck is the network.** A batch needs two rounds, for lists and for IDs, with 7.8 kB of replies per request. Request processes used 0.55 of
a core, and ran about 60 batches a second. Beside that load, we timed a round to the fixed-response servers on 7 machines, 200 times:

| Reply of each | p50 / p90 / p99, ms |
| --- | --- |
| 4 kB | 11 / 19 / 34 |
| 70 kB | 18 / 32 / 52 |

The product's replies average 35 kB. So the two rounds alone take about 28 ms at the median, before the batch wait, the ranking and the client's
round trip. Halving the traffic per machine gained only 7 ms. Release 0.4.0 had 22 / 63 ms with one round, because its item IDs fit. On this
network, the target needs the ID round removed. Not tried: more than two batches in flight, which [lost before](../requests/network-tail.md#what-gained-nothing).

## A million requests a second

Series 1, routing clients, 80 servers at the start. No build ran, because the workers' machines were clients.

| Requests/s | Run | Running servers | Clients | p50 / p99, ms | Fixed response | Busy server cores |
| --: | --- | --: | --: | --- | --- | --: |
| 1M | 8 s | 80 to 78 | 80 | 10 / 93 | 5.8 / 51 | |
| 1M | 8 s | 75 | 98 | 8.2 / 42 | | |
| 1M | **180 s** | **74 to 59** | 98 | **7.5 / 30** | 4.0 / 30 | 182 |
| 1.25M | 8 s | 57 | 98 | 10 / 36 | 5.3 / 30 | 162 |
| 1.5M | 6 s | 57 | 98 | 14 / 46 | | 172 |
| 2M | 6 s | 57 | 98 | 19 / 59 | 13 / 58 | 186 |

No request failed in any row. In the long run, 0.005% were degraded, the minutes had a p99 of 31, 29 and 29 ms, and all events were acknowledged.
Its request processes used 74 cores, the main processes 22, and each storage node about 0.4 for coengage and etcd. The fixed response ran on all 80 machines.

In the first row, a few saturated clients set p99. **At 2M, the limit is again the clients and the network,** since the fixed response is as slow.
Request processes were then at 0.69 of a core, or 39 µs per response, so they are the next limit. Each further server also costs about 0.3 of a core, mostly to apply all shards' activities.

The number of servers fell because of the first fault below. We noticed that only afterwards, from the CPU records.

## Faults that the runs found

1. **The kernel killed 23 of the first 24 servers for lack of memory,** 6 to 11 minutes after a switch. They kept the previous version on standby,
   while the current live state grew. A server now releases the standby below 5% of available memory (642a08c). That has a test, but has not run at this size.
2. **A live event was dropped as a retry.** 3 of 7,300 responses differed from the reference, all for one user. The user's exported log had two clicks
   on one item whose timestamps shared a 16-bit fingerprint. It now has 32 bits, in the same 12 bytes (6726814). Series 2 had no difference in 2,700 responses,
   of which 2,434 came from the hot layout.
3. Two servers crashed while replaying large merged segments, whose stripes are not ordered by offset. A review had found the same fault, and series 1 has its fix.

The reference check covers users whom the load doesn't use, with sessions of their own. Half of its requests ask for U2I2I only, and must equal the plain
reference in items, scores and order. The others are default requests, of which it checks the exclusions and the U2I2I flags. It can't check fused scores, the pool,
trending or other users' item queues, and it skips degraded responses. Series 1's count ends 20 s into the long run at 1M. The generator checks every response's length, flags and version.

## Memory and the time to publish

| Events | Replicated + own shard, GB | Build, s | Servers | Requests meanwhile | From the build's end to the switch, s |
| --: | --- | --: | --: | --- | --- |
| 802M | 4.4 + 1.2 | 160 | 8 | None, and no live events | 65; seven were ready after 20 |
| 952M | 4.7 + 1.4 | 198 | 24 | Most of the time | 198; the first was ready after 86 |
| 1,178M | 6.5 in all | 202 | 24 | 250,000/s | 259; the first after 168 |
| 1,735M | 0.3 + 2.6 | 358 | 80 | None | 145 |
| 1,978M | 5.8 + 2.1 | 355 | 24 | None | 164; 21 were ready after 106 |

The rows differ in more than the number of servers, so they give no growth rate. They show no large one: the replay and the slowest machine set the time.
When 56 empty servers joined at once, 50 were ready after 102 to 140 s. In the last two builds, `item-edges` took 85 to 91 s, against 18 s in the first two. We did not find out why.

**Memory is the tightest limit.** At the first switch under load, a server held 10.8 GiB of files, 3.7 GiB of live state and 2 GiB of private memory, and used 17.4 GiB in all.
Servers of 4 cores and 16 GiB therefore can't hold two such versions in 8 shards, and we did not try 96 cores. The default budget replicated everything up to 952M events.
Later versions needed `serving.replicated_memory = "7GiB"`, and the 8-minute run peaked at 19.5 of 19.6 GiB. Versions were 8 to 20 minutes apart. A live state
grows by about 0.8 GB per 10 minutes (scaled from 2.5M nodes), so hourly versions need more memory or more shards.

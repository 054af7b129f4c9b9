# Thirty minutes at full load

## Problem

The [earlier runs](replicated-load.md) lasted at most 8 minutes, had no fusion network or filters, and set `serving.replicated_memory`.
This run has none of those limits. **It missed every target on latency and degraded responses.**

| Target | Result of one run |
| --- | --- |
| Routing clients: p99 50 ms in every minute | **Missed in 2 of 30 minutes:** 56 ms at a switch, and 128 ms at the peak. 12 / 40.5 ms over the run. |
| Least-busy clients: p99 50 ms over the run | **Missed:** 16 / 61 ms |
| At most 0.1% degraded | **Missed: 34%.** All were degraded in the last 9 minutes. |
| 99.99% of routed requests correct | None of 225M failed, was malformed or violated its filter, but a third were degraded. |
| Sampled rankings equal the reference | 4,651 U2I2I responses were equal, and 4,649 default ones consistent. None is from the degraded minutes. |
| Three versions | Published at seconds 424, 838 and 1,341 |
| Every acknowledged event in a build | All 945M events were acknowledged, with a p99 of 0.73 s. The counts fit, but [the checksum is unverified](#event-counts). |

## Setup

Commit 89dc674, with `serving.shards = 7`, `build.event_budget = 4000000000`, TLS between nodes, and plain HTTP on the public port.
The virtual machines: 21 servers of 6 cores and 23.5 GiB, 3 storage nodes of 8 cores, 33 workers of 4, 2 controllers, and 34 request clients and 12 event clients of 2.
Their speeds differ by a factor of two. Before the run, we replaced two servers whose hosts stole over 3 cores and one that was lost, and dropped
the eight client machines with the highest p99. Servers used 76 busy cores, of which request processes took 35 and main processes 14.

The commands are those of the earlier runs, and:

```sh
python -m benchmarks.remote_load generate-items --part I 8 --output items.parquet && coengage import-items items.parquet
python -m benchmarks.remote_load sum-log --output log.json.gz
python -m benchmarks.remote_load send-requests URL... --part I 34 --start-time T --seconds 1800 --style STYLE --filtered-share 0.2 --output I.json.gz
python -m benchmarks.remote_reference_check URL... --config controller-0.toml --directory files --seconds 1800 --output reference.json.gz
```

All 17.5M items have two attributes, and a filter keeps one of 11 categories. Builds ran back to back. Each took 200 to 240 s, and its publication 184 to 256 s.

| Second | Event | p99 of that minute, routing / least busy, ms |
| --: | --- | --- |
| 29 | The leading controller lost power. The other restarted the build within 6 s. | 30 / 40 |
| 134 | A worker lost power. The build finished. | 28 / 37 |
| 274 | A server lost power during a publication. It was ready 112 s later. | 36 / 58 |
| 514 | A storage node lost power, and was up 39 s later. | 32 / 51 |
| 900 to 1,020 | 1.4M events/s instead of 463,000 | 128 / 162, then 46 / 73 |

Each power loss dropped the node's unsynced writes, except in the storage node's merged segments, which were on another disk. Peers got connection
resets, so no failure was silent. The server's 8 GiB disk was full at the time. Its and the worker's surviving files moved to a larger disk before the restart.

Least-busy clients got 378,000 refusals. 99% came in the first minute from the replacement server, which was still loading: the generator's plain
clients did not check `/readyz` at their start. They do now. Routing clients hedged 10% of their requests.

## Why responses were degraded

**Memory, from minute 21 on.** The third version's cut preceded the peak, so two versions of 6.5 and 7.0 GB each held the peak's events. Servers used
23.3 of 23.5 GiB. None was killed, but they dropped live events: the status showed a degraded pool with a lag of 0.06 s. The next two versions did not end it.
Nothing logs which limit applied. By the code, less than 2% of available memory marks the live states of both versions as full for good, and the
activity streams pass one server's flag to all others. The default budget still replicated every list. This is **not fixed**.

**The peak.** A third of the responses in its first minute were degraded. Main processes took up to 1.1 cores, as did two storage processes, so
both were near the limit of one interpreter. We did not isolate which lagged.

**Loading.** Before the peak, 0.07% of the routed responses and 0.5% of the others were degraded, mostly while servers loaded a version. A routing client
avoids a degraded server, but a forwarding server kept using it. It now prefers another replica (f353344), which has not run at this size.

## Event counts

The first version's count and checksum equal those that `sum-log` computes for the 802,058,079 imported events. The reference check skips degraded responses, so it timed out,
and the record of its own events was lost. The next four versions have 8,928, 34,848, 63,936 and 114,336 events beyond the acknowledged load, and the
final one has 118,368 of 1,784,115,022. Each is an exact
multiple of that check's 144 events per batch, which a lost batch of 2,000 would break. Their checksums can't be compared.

## Least-busy clients

A request process spends about half of its time in Python when it forwards 7 of 8 requests, or roughly 280 µs per exchange. Exchanges now resume from their replies'
callbacks, without a task and a future each (e701fb0). On a busy machine with 8 shards and 48,000 requests/s, a response took 82, 80 and 88 µs in the request processes instead of
87, 87 and 88. With sharded lists and IDs it gained nothing: 103, 102 and 105 against 101, 105 and 103.

These runs of 6 s had only least-busy clients, on 20 servers without a publication. A thread switched the constants in the running processes.

| Variant | p50 / p99, ms |
| --- | --- |
| Default: batches of 8 ms, and hedging at the 95th percentile | 19 / 53 first, and 14 / 43 last |
| Batches not aligned between servers | 20 / 63 |
| Batches of 4 ms | 17 / 54 |
| Not aligned, and hedging at the 85th percentile | 15 / 48 |
| Default, with a random choice of server | 14 / 69 |

No variant beat the default's own range, so none was kept. Not tried: fewer shards, and replica groups that load in turn.
Routing clients alone had 5.6 / 20.5 ms on eed6772. Beside least-busy clients their p50 doubles, presumably because they share the longer batches.

**Failed series.** On eed6772, every variant gave a p99 of 65 to 78 ms. Each request process then took the kernel cache's file lock four times a second, which 9c93be8 removed.
During a publication, that commit had a p99 of 128 to 579 ms and up to 99% degraded responses, while hosts stole over 3 cores from each of two servers and one storage node.
We did not isolate that cause.

## Only the hot lists replicated

The final version had `serving.replicated_memory = "330MB"`: 3% of the lists on each of 32 servers of 6 cores, and sharded item IDs. Routing clients sent 243,000
requests/s, because one machine was lost. Three runs of 6 s gave 38 / 95, 32 / 78 and 33 / 73 ms, which **misses** 50 ms. Between them, four batches in flight instead of two gave
35 / 87, and unaligned batches 33 / 73. No response failed or was degraded. A batch still needs two rounds. Requesting only each list's prefix was rejected by reasoning: a
request that must read deeper would add a third round to its whole batch.

## Builds

16 workers of 4 cores built and published the imported log in 358 s (eed6772), against a target of 300. Tuning kept a network, and took 45 s and about 1% of the
CPU time. The longest other stages were `encode` (54 s), `pagerank` (43 s) and `user-edges` (38 s). Since 8cec2f8, the tuning replay runs beside the other stages, which we
did not time on 16 workers. In the long run, `tune-version` ended after 5 s twice, and the versions kept the sample's tuning.

# The full load on separate machines

These runs had sharded lists. [replicated-load.md](replicated-load.md) has the later ones.

## Problem

The target is 30 minutes of 250,000 requests/s and 463,000 events/s on a 50M-node graph, during builds and power cuts,
on at most 192 server cores: p99 at most 50 ms in every minute, 99.99% correct, at most 1% degraded.

## The third run

It tests the changes in [publication-latency.md](../../decisions/publication/publication-latency.md), and lasted **10 minutes, not 30**, for cost. So the pool reached only
21.4M users, and a replay covered 6 to 7 minutes of events instead of 15. The second run's first publication, at second 401, is the fair comparison.

The code is f21b5f0, with the second run's servers and settings, 3 storage nodes of 6 cores, 20 workers of 3 (two also ran the controllers) and 28
clients of 2. Power cuts, each restarted after 20 s, hit a server at second 28, a storage node at 73, the leading controller with its
worker at 115, and a worker at 203. They killed the processes, but kept unsynced writes.

All 150.0M requests were answered, none after a 503, and 1.4% were hedged. 0.046% were degraded, nearly all at the storage node's cut. All 277.8M
events were acknowledged, the slowest after 3.2 s. p99 was 63 ms, and by minute 58, 48, 49.8, 49.8, 54, 75, 128, 54, 53 and 49.8. **The target is
missed in 6 of 10 minutes.**

| p99 per second, ms | Second run, first publication | Third run |
| --- | --- | --- |
| Downloading | 50 to 80 | 42 to 117 |
| Building the image and replaying | 69 to 153, for 43 s | 65 to 144, for 41 s; the median second fell from 93 to 73 |
| The switch | 394, 394, 101 | 153, 144 (the rollback: 153, 124) |
| Seconds 7 to 19 after it | 149 to 285 | 47 to 71, until the rollback began |
| A rollback 15 s after a switch, which frees the previous version at once | | 114 to 293, for 5 s |

Steady seconds are at 43 to 58 ms with request processes at 0.39 of a core. The same load per server in 4 shards gives 28 to 38 ms, so
the remaining bottleneck is the slowest of 15 reads over this network, and any background work crosses the limit. Hosts stole 8 of the
192 cores. Not tried at this size: fewer shards, and loading on one replica at a time.

The import ran before any controller, so unmerged segments nearly filled the storage disks. The first merge then timed out, and merges failed
for lack of space for over 3 minutes before they recovered by themselves. [The first build pinned the merges' inputs](../../bugs/storage/full-storage-disks.md) when we reproduced it.

## The second run

The first run, below, missed every target but the rates. The changes between them, each with its own gain, are in
[network-tail.md](../requests/network-tail.md), [log-priority.md](../../decisions/log/log-priority.md) and [worker-faults.md](../../decisions/build/worker-faults.md).

The code is c1302d1, with `serving.shards = 16`, `live_memory = "4GiB"` and `max_batch_delay = "10ms"`. The machines: 64
servers of 3 cores, 5 storage nodes of 6, 24 workers of 4, 2 controllers, and 32 clients of 2. The commands are those below,
with `--seconds 1800` and the default `--failover-ms`. The log ended at 13 GB per storage node, of 25 GB. Importing took
about 3 minutes and stored no row twice, although the 8 GiB volumes for unmerged segments filled and batches were retried.

Users now have one session per 950 s (`benchmarks/pool_workload.py`). A sample of the acknowledged events gives 2.02M
entries a minute, and a pool of 31.6M from minute 15 on. The pool starts almost empty.

**One client machine was lost** between seconds 1,075 and 1,256, with its records. Another took its part at second 1,320.
So the load was 3% lower for 1 to 4 minutes, and the first 22 minutes' figures cover 31 of 32 clients. A server machine was
also lost for good, late in the run or just after it.

| | Measured, one run | Target |
| --- | --- | --- |
| Answered with 200 candidates | All 439.7M; 11,231 retries after a 503, and 2.2% hedged | 99.99% |
| Flagged as degraded | 0.028%, nearly all at the storage node's power cut | 1% |
| Latency | p50 23 ms, p99 75 ms; **at most 50 ms in 12 of 30 minutes** | p99 50 ms in every minute |
| Events | All acknowledged; p50 0.22 s, p99 0.41 s, maximum 1.97 s | |
| Versions published | 3, after 222, 323 and 284 s | 2 |

Responses were checked for length, flags and version, and a probe's for content ([promise-check.md](promise-check.md)), but
not against a reference ranking. The first run's generator didn't retry, so its 503s are comparable to the retries here.

p99 by minute, in ms: 48, 47, 46, 47, 46, 101, 212, 54, 49.8, 48, 48, 48, 51, 51, 48, 95, 90, 183, 48, 51, 49.8, 53, 53, 51,
56, 95, 232, 82, 53, 51.

| Power cut, restarted after 20 s | At second | Effect |
| --- | --: | --- |
| Worker, which kept its unsynced writes | 276 | The running build finished. |
| Server | 566 | p99 of 48 ms in that minute. It was ready 37 s after its restart. |
| Leading controller | 777 | The other restarted the build. |
| Storage node with the busiest etcd member; merged segments kept unsynced writes | 1,157 | 121,477 degraded responses, and acknowledgements of up to 1.9 s. |

| Mean cores | Our processes | Tunnel process | The rest, mostly kernel networking | Stolen by the host |
| --- | --: | --: | --: | --: |
| The 63 remaining servers (189) | 36.6, of which requests 27.2 | 23.9 | 39.5 | 7.4 |
| Storage (30) | 3.5, of which etcd 1.8 | 1.0 | 1.7 | 1.4 |
| Workers (96) | 12.5 | 2.9 | 4.5 | 1.5 |

### Where it breaks

Steps of 12 s from 31 clients, with 1.85 events per request. Every event was acknowledged. A build began in the last step.

| Requests/s | Answered/s | Timed out or refused | p50 / p99, ms | Acknowledgement p99, s | Busiest server, MB/s |
| --: | --: | --: | --- | --: | --: |
| 388,000 | 388,000 | 0 | 39 / 183 | 2.3 | 156 |
| 581,000 | 581,000 | 0.06% | 121 / 1,833 | 2.9 | 227 |
| 775,000 | 713,000 | 8% | 1,364 / 2,323 | 4.6 | 297 |
| 1,066,000 | 678,000 | 36% | 2,125 / 2,538 | 6.6 | 299 |
| 242,000, afterwards | 242,000 | 0 | 22 / 50 | 1.1 | |

Traffic stops growing at the machines' known limit, while the busiest request process is at 0.65 of a core. Few requests
were refused, so the queues were probably in the network or on the clients, whose hosts also stole a quarter of their CPU.

### Why the latency still misses

- In steady minutes, p99 is 46 to 56 ms. One round on this network and the batch wait leave no slack.
- While servers download, verify and replay a version, their main processes take up to 0.9 of a core, and the minute's p99
  is 90 to 101 ms.
- **For 24 s after each switch, p99 is 144 to 340 ms**, against 54 to 58 ms just before it. The causes are in
  [publication-latency.md](../../decisions/publication/publication-latency.md).

## The first run

### Setup

| Role | Virtual machines | Cores each |
| --- | --: | --: |
| Server (16 shards, 3 replicas, 1 request process) | 48 | 4 |
| Storage | 3 | 8 |
| Worker | 32 | 4 |
| Controller | 2 | 2 |
| Client | 32 | 3 |

The machines share their hosts, and their network is a tunnel that runs on their own cores. An idle round trip takes
1.3 to 4.8 ms. The code is 019a370 with fixes 1 to 3 and the client half of 4 below. Settings are the defaults of that
commit (`max_batch_delay` was 20 ms), except `serving.shards = 16` and `serving.live_memory = "4GiB"`.

```sh
coengage generate --nodes 50000000 --user-share 0.65 --part I 32 --output-directory log && coengage import log
python -m benchmarks.remote_load run URL... --user-share 0.65 --rate 250000 --seconds 1380 --failover-ms 1000 \
    --part I 32 --output I.gz
python -m benchmarks.remote_load report *.gz
```

The log has 802M events of 32.5M users and 17.5M items. Importing took 4 minutes, and stored 10% of the rows twice. A
build took 185 s without load and 207 to 285 s with it. Publishing under load took another 105 to 160 s, mostly for the
slowest server's replay.

**The pool's turnover is below the target.** A simulation of the workload at 1/100 scale gives 13.1M distinct users a
minute, a pool of 30M after 9 minutes and of 32.2M from 15 on. Then only 0.14M users a minute enter it, not 2M. Entries
exceed 2M a minute only in the first 4 minutes.

### Result

One run of **23 minutes, not 30**, after a first attempt had collapsed. The rates held and no event was lost. The
latency, error and degradation targets were all **missed**.

| | Measured | Target |
| --- | --- | --- |
| Requests | 345.0M, or 250,000/s | 250,000/s |
| Latency | p50 82 ms, p99 253 ms; by minute, p99 194 to 340 ms | p99 50 ms |
| Answered with 200 candidates | 99.17%; the rest got 503 | 99.99% |
| Flagged as degraded | 11.9%; none in 7 of the minutes, all in one | 1% |
| Malformed, stale, timed out, or version decreased | 0 | 0 |
| Events | All 638.9M acknowledged, or 463,000/s; p50 0.14 s, p99 4.2 s | 463,000/s |
| Versions published | 3 | 2 |

Each response was checked for its length, flags and version, but not against a reference ranking. From version 2 to
versions 3 and 4, `event_count` grew by exactly the distinct events acknowledged up to their offsets: 166,740,030 and
367,650,160 (`remote_load check`). Version 2 itself is unchecked, because the first attempt's records were lost.

| Power cut, restarted after 20 s | At second | Effect |
| --- | --: | --- |
| Server | 430 | 2,381 requests failed over, and none timed out or was degraded. |
| Worker | 480 | The running build finished. |
| Leading controller | 790 | The other restarted the build after 6 s. Its first stage overloaded the log for over 2 minutes. |
| Storage node, not the relay's | 900 | It fell within that overload. No batch failed, but compaction stopped for 112 s. |

Only the storage node also lost its unsynced writes. Two thirds of the degraded responses are in the three minutes
around the last two cuts. Of the 503s, 59% are in the three minutes in which servers began to load a version. Outside
them, 0.15 to 0.74% were refused. Whenever we sampled the servers' counters, the 503s were shed requests.

| Mean cores | Our processes | Tunnel process | The rest, mostly kernel networking | Stolen by the host |
| --- | --: | --: | --: | --: |
| Servers (192) | 36.5, of which requests 25.2 | 24.4 | 38.1 | 7.4 |
| Storage (24) | 3.2, of which etcd 1.4 | 0.8 | 1.3 | 1.0 |
| Workers (128) | 19.3 | 5.1 | 9.0 | 2.8 |

That is 6,200 responses/s per core of our server and storage processes, or 2,400 with the network. A server used at most
3.9 GB besides the page cache, and 1.6 GB of files per version.

### Where it breaks

Steps of 20 s without a build, with 1.85 events per request:

| Requests/s | Answered/s | 503 | Degraded | p99, ms | Acknowledgement p50, s |
| --: | --: | --: | --: | --: | --: |
| 350,000 | 335,000 | 4% | 0% | 293 | 0.14 |
| 500,000 | 335,000 | 33% | 21% | 418 | 1.5 |
| 700,000 | 278,000 | 60% | 22% | 1,248 | 4.0 |
| 250,000, for 12 s afterwards | 249,000 | 0.3% | 15% | 212 | 0.65 |

Serving saturates at 335,000 requests/s. The busiest request process is then at 0.84 of a core, the mean at 0.61, and the
network takes 1.4 cores per server. The likely limit is that every batch waits for the slowest peer while only two may
be in flight. Ingest falls behind between 650,000 and 930,000 events/s, where one storage process reaches a full core.

### Why the latency misses

A batch needs two rounds, each with the slowest of 15 peers. Under the full load, we opened TCP connections from one
server to 15 others at once, 400 times. The peers' kernels answer these without our processes.

| Milliseconds | p50 | p90 | p99 |
| --- | --: | --: | --: |
| One round trip | 5.7 | 11.9 | 31.9 |
| The slowest of 15 | 15.9 | 36.2 | 72.9 |

So on this network a single round exceeds 50 ms at p99. Fewer shards would help, and we did not try that. Probes of 10
to 20 s, one run each:

| Variant | p50, ms | p99, ms | Request process cores |
| --- | --: | --: | --: |
| 60,000 requests/s | 31 | 63 | 16.7 |
| 250,000 requests/s | 59 | 140 | 25.3 |
| The same, 10 ms batches and 4 of them in flight | 65 | 172 | 28.9 |
| That with CUBIC instead of BBR (we suspected pacing) | 63 | 167 | 29.5 |

Two request processes per server gained nothing either: 26 to 39% of the requests took under 50 ms inside the servers.

### What broke, and the fixes

None of these showed with ten nodes. Each is a state that sustains itself once a delay has started it.

1. **Servers bypassed the relay.** A commit used the relay only if it had waited for the commit interval. A slow commit
   has no need to wait, so 48 servers committed directly, which kept commits slow. Now a slow commit also selects the
   relay. In a 20 s probe, degraded responses fell from 90% to 0.02%, and the acknowledgement p99 from 9.0 to 0.75 s.
2. **One relay timeout brought that state back** (78% degraded in the next probe), because the direct commits queued for
   longer than the relay's 0.5 s timeout. The timeout now grows with the last commit's duration, and a server
   reconnects after 0.2 s instead of 2 s.
3. **A build stopped the log.** Its 128 threads read hundreds of small segments each. On a storage node, those reads
   made seven system calls each, contended for the GIL, ran even if cancelled, and shared a thread pool with commits and
   listings. Listings timed out, so compaction stopped: 16,000 segments, 100 s of pool lag, and after 30 s only 14 of
   256 tasks done. Now range reads have two threads of their own, make three calls, skip cancelled requests and avoid
   the relay's node. The stage then took 31 and 38 s under load. We did not measure these four changes separately.
4. **Status reads kept etcd down.** The client read the status for every table that it sent, which cost etcd 3.5 cores.
   We restarted the storage nodes too quickly for fix 3 and lost the quorum. The waiting reads opened 16,000 connections
   per member, and their TLS handshakes kept etcd unavailable until we stopped the clients, 80 s later. That ended the
   first attempt at 30 minutes after 5. The client now caches the event types (etcd: 1.2 cores), and a server runs
   one status read at a time.
5. **Hedged writes multiplied the load** by 2 to 4 whenever acknowledgements took over 0.5 s. The delay now follows the
   median.
6. **A power cut stopped compaction for 112 s,** because a merge request waited on a dead connection. Peer connections
   now send keepalive probes.

Fixes 5 and 6, and the server half of 4, came after the run started. They have not run at this scale.

# Latency during a publication

## Problem

In the [second full load](../../measurements/cluster/full-load.md), the 8 minutes around publications had a p99 of 82 to 232 ms, and the others 46 to 56.
Per second, its records show four separate disturbances:

| Seconds from the switch | p99, ms | What servers do |
| --- | --- | --- |
| -110 to -75 | 55 to 80 | Download |
| -75 to -20 | 75 to 183 | Build the image, and replay |
| 0 to 2 | 200 to 406 | Confirm each batch with etcd |
| 8 to 20 | 136 to 372 | Nothing: their CPU use is normal, and the unload at second 5 is over |

## Finding the cause

**Wrong guesses:** page faults on the new version, the garbage collection after an unload, and CPU contention from the replay.

[A script](../../experiments/background_work.py) imitated each kind of work in a separate process on all servers at once: 16 servers of
3 cores in 4 shards, at 62,500 requests/s and 116,000 events/s, which is the full load's rate per server. One run each.

| Work | It took | p99 per second, ms |
| --- | --: | --- |
| Nothing | | 24 to 36 |
| A busy thread at nice 10, or at `SCHED_IDLE` | 10 s | 24 to 33 |
| Allocate 2.7 GB, in huge or small pages | 10 to 13 s | 25 to 35 |
| Free and at once reallocate 10.7 GB | 0.7 s | 26 to 29 |
| **Free 2.7 GB** | 0.1 s | **up to 340, for 14 s** |
| Free it at 67 MB/s | 40 s | 30 to 114, higher in every other second |
| Write and sync files at 50 MB/s (a later run) | 30 s | 26 to 42 |
| Delete 1.2 GB of files (that run) | | 24 to 35 |

These virtual machines use free page reporting. Every 2 s the guest tells the host which pages are free, and the network
evidently stops while the host reclaims them, for roughly 0.5 ms per MB. All replicas unloaded together, so hedging could
not help. Memory that the host has reclaimed also costs 4 s per GB to allocate again, against 0.07 s for memory that was just freed.

On loopback, sampling a server every 20 ms (3M nodes per shard) found the other causes below.

## Changes

A server is busy above 1,000 responses/s. An idle one skips 1, 3 and 6.

| | Cause | Change | Its own effect, one run |
| --- | --- | --- | --- |
| 1 | A version was freed at once. | Truncate its memory files at 8 MB/s, or fast enough to finish in half of the refresh interval. The next load frees the rest at once. | p99 31 to 34 ms while freeing, as without it |
| 2 | The image was allocated whole, and the files' page cache freed afterwards. | Allocate file by file, which reuses that cache. | With 3: the image took 1 s instead of 3 s |
| 3 | Image threads kept the request process waiting for a core. Nice has no effect between sessions under autogroup scheduling. | One thread per request process. | Run queue wait 12 to 23% of the time -> under 1% |
| 4 | Replay decoded a merged segment whole. | Decode and apply one stripe at a time. A smaller unit would reorder a queue's events. | Largest drop in resident memory 350 -> 70 MB |
| 5 | The first requests faulted in the live state and the engine's buffers. | Map them before reporting ready, and give the users' hash table huge pages. | Faults in the first second 5,400 -> 220 |
| 6 | Each server gave up its lease when it happened to poll, and then waited for the last. | The announcement names a time, 0.75 s ahead. A confirmation takes one round trip instead of two. | With 5: worst second 276 -> 124 ms |

Change 6 leaves the state machines alone: a server only delays applying a read, which the simulation already covers. A
wrong clock costs at most 0.75 s.

For change 1, the image lost its seal against truncation; it still can't be written or extended. Each mapping holds a shared
`flock`, and truncation needs the exclusive one, so a paused request process can't get SIGBUS.

Rejected by reasoning: keeping the old memory for the next version doubles a server's memory for good, and unloading one
replica at a time helps only clients that hedge.

## Result

The same 16 servers with 12.5M nodes, one run each. The generator sends no `min_version`, so every request needs a lease or a confirmation.

| p99, ms | Worst second | Worst 10 s | That minute | Other minutes |
| --- | --: | --: | --: | --- |
| Rollback with the changes reverted, just after a restart | 276 | 114 | 56 | 36 |
| Rollback | 124 | 54 | 34 | 30, 35 |
| Build and publication | 144 | 90 | 44, 42 | 32 to 35 |

In the last row, one of the 7 client machines saw 60 to 218 ms for most of 20 s. The other six stayed below 45 ms, except at the switch.

**What remains** is about 0.1 s at the switch for requests without `min_version`. A request waits for the read in flight and then for its
own, while etcd commits all acknowledgements. Overlapping reads could halve that, but the lease's state machine relies on
their order. The reads were [later made cheaper](version-switch.md#the-wait-for-confirmations). Loopback results are in [docs/benchmarks.md](../../measurements/cluster/earlier-measurements.md#disturbances-and-overload).

On loopback, `benchmarks.serving_tail` compared release 0.2.0 (f33c0c1, with the newer benchmark script) with 378d0df, on an idle
32-core machine with 10M nodes in 4 shards of 2 replicas. Each commit's runs share one cluster. A first attempt to keep both
clusters filled the disk, so the commits did not alternate: 378d0df ran three times, and then 0.2.0 twice.

| Rollback | Requests/s | p99 per 10 s window, ms |
| --- | --: | --- |
| 0.2.0, run 1 | 94,880 | 36, **51**, 35, 36 |
| 0.2.0, run 2 | 101,600 | 36, 36, 39, 36 |
| 378d0df, run 1 | 101,600 | 37, 36, 35, 36 |
| 378d0df, run 2 | 94,880 | 36, 36, 36, 35 |
| 378d0df, run 3, **without a switch** | 101,600 | 38, 36, 36, 36 |

No request failed. 0.2.0 missed the 50 ms limit in one of two switches, and 378d0df in neither, which is too few to size the gain.
Run 3 does not count: its rollback succeeded only after the 40 s of load had ended. The replay by then covered three runs' events:
see [rollback.md](rollback.md), which also replaces the last part of change 1. Change 2 [stalled event loops](../../measurements/cluster/cluster-size.md#degraded-responses-while-servers-load).

## A paused replica

A trace of every batch, with 2 shards of 2 replicas at 42,000 requests/s on a busy machine, shows that the failover is cheap: in its second, the slowest
batch took 58 ms, and 500 requests were repeated. The latency comes later, whenever the surviving replica passes 90% of a
core. It has as many requests as the others (58 to 83%), and all reads of its shard. So the pause is a test of capacity.

- The benchmark searched for the capacity with a nearly empty live state, and paused a replica minutes later, when
  requests cost more. It now fills the live state first, and pauses right after the search.
- **No gain:** a lower limit on the survivor's outstanding requests. p99 was 46, 59 and 39 ms as is; 40, 42 and 39 at 0.7
  of the limit; and 47, 38 and 44 at 0.5. Its rate hardly fell, because a limited client looks closed-loop, so the server shortens its batches.
- After the resume, 3,000 to 5,000 responses were degraded, because clients preferred the lagging replica to leaving the shard
  when the survivor was at its limit. They now prefer any healthy server.

The same loopback runs as under [Result](#result), with a pause of 12 s:

| | Capacity with one replica down | p99 per 10 s window at 80% of it, ms | Degraded responses | `AsyncClient` p99 and maximum, ms |
| --- | --: | --- | --: | --- |
| 0.2.0, run 1 | 118,600 | 39, 38, 36 | 3,077 | 41, 119 |
| 0.2.0, run 2 | 127,000 | 39, 37, 35 | 2,995 | 40, 125 |
| 378d0df, run 1 | 127,000 | 39, 37, 35 | 3 | 39, 127 |
| 378d0df, run 2 | 118,600 | 38, 37, 35 | 3 | 39, 130 |
| 378d0df, run 3 | 127,000 | 38, 37, 35 | 3 | 39, 131 |

Capacity and latency are the same in both commits, so the drop from the 82 ms once measured is no gain of the product: 0.2.0 also
meets the limit in the corrected benchmark. The gain is in degraded responses. Each commit used its own load generator, which
mirrors its client's routing.

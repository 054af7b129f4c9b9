# The time of a rollback

## Problem

In the third run of `benchmarks.serving_tail` on one cluster, a rollback outlasted the 40 s of load
([publication-latency.md](publication-latency.md)). And in the [full load](../../measurements/cluster/full-load.md), a rollback 15 s after a switch freed the
previous version at once, which stalled the virtual machines for 5 s, only to load that same version again.

We reproduced the first with 2M nodes in 2 shards of 2 replicas, 30,000 requests/s, and 60M events since the previous
graph's cut. The rollback took 45.7 s. On one server:

| Step | Seconds |
| --- | --: |
| Verify the files and build the image | 1.8 |
| Map it in all processes | 0.7 |
| Replay | 40.2 |
| The rest: the request, slower servers and the switch | 3.0 |

So pacing is not the cause, nor is the pool window. A user's live events reach back to the version's cut, and the previous
cut is more than a refresh interval old. A replay ran on one core at about 1.25 µs per event. Of the time in its threads, 44% was the
kernel that writes the live state, 26% decoding and sorting, and the rest mostly item lookups and ID encoding.

## Options

| Option | A rollback replays | Verdict |
| --- | --- | --- |
| Keep the previous version's memory, and pause its feed | The events since the switch | **Chosen.** It costs no CPU, and no message changes. |
| Keep feeding the previous version | Nothing | Not built. In the profile, one feed took 0.06 of a core per server, beside 0.43 for the request process. Peers would also have to serve its rows. |
| Switch first, and replay afterwards | | It breaks guarantees 2 and 4. |
| Overlap the steps of a replay | The same events, faster | **Chosen** only for servers that are not busy. |

## The standby

After a switch, request processes unmap the previous version as before. The main process keeps its image, its live state and
its blocked subscription for `serving.standby_duration`, or until a download or another load needs the memory. A rollback maps
them under the new version number, and resumes the subscription as a replay: with bulk reads and corrected times. A rollback within
5 s of a switch first waits for that unload.

The price is memory. Two versions stay resident for 15 minutes, and the peak grows by the current live state's growth in that time.
`coengage plan` now counts this (93.3 -> 94.4 GiB per server for the reference workload). With the default refresh interval, the
gradual release still ends before the next load.

## Overlapping the replay

Decoding, preparing and writing run for up to three chunks at once. The write kernel has a single writer, so the limit is 2.3 times the speed.

| Rollback without a standby | In sequence | Overlapped |
| --- | --- | --- |
| 4 servers on 18 cores, 60M events, one run | 41.7 s | 27.7 s |
| 4 servers on 8 saturated cores, 8M to 16M events, alternating | 10.3, 12.8, 12.5 s | 10.8, 12.7, 11.1 s |
| The worst 10 s p99 in those runs | 43, 42, 39 ms | **80, 71**, 48 ms |
| 2 servers of 2 request processes on 8 cores of a busy machine, alternating | 9.5, 10.5, 12.0 s | 6.7, 8.5, 6.7 s |
| The p99 of their first 10 s | 39, 46, 48 ms | 42, **63, 65** ms |

It can delay requests, and without idle cores it gains nothing. So a server overlaps only if it has at least 8 cores and is not busy, as
after a restart. **A busy server's rollback without a standby is therefore no faster than before.** We first allowed the overlap
with several request processes, until the last two rows. Measuring idle cores was rejected by reasoning, because it would miss a container's CPU quota.

## Result

2M nodes in 2 shards of one replica on 8 cores, at 15,000 requests/s, with 60M earlier events. The first rollback follows a restart, and
the second comes 15 s after the first. The runs alternated. They precede the limit above, so the replay overlapped although the servers were busy.

| | 0.3.0 | With both changes |
| --- | --- | --- |
| Rollback without a standby, s | 45.4, 41.8, 45.2 | 26.1, 27.0, 25.9 |
| Rollback 15 s after a switch, s | 48.3, 45.7, 52.6 | 4.3, 3.5, 3.9 |
| Largest drop of a server's shared memory within 2 s, during the latter, MiB | 1,323, 1,323, 1,315 | 0, 0, 0 |
| Worst 10 s p99, ms | 38, 93, 80 | 38, 40, 71 |

No request failed. Other jobs ran on the machine, and the three high p99 values are from consecutive runs, of which two were also slow outside their rollbacks.
The standby alone took the second rollback to 3.5 s (one run, 18 cores).

`benchmarks.serving_tail` now restarts a new cluster, so that its version switch loads a version, and then rolls back from the standby. Each run
below had a fresh copy of a 1M-node cluster on 8 cores, at 80% of its capacity with one replica down. The replay did not overlap, and other jobs ran on the machine.

| Shards of 2 replicas | Requests/s | Without a standby: seconds; p99 per 10 s, ms | With one |
| --- | --: | --- | --- |
| 1 | 18,880 | 11.3; 32, 31, 31, 31 | 4.7; 32, 31 |
| 1 | 17,600 | 10.6; 34, 31, 31, 32 | 5.0; 33, 31 |
| 1 | 18,880 | 12.2; 33, 33, **75**, 44 | 4.3; 37, 31 |
| 2 | 38,800 | 7.9; 44, 36, 48, 38 | 4.5; 39, **59** |
| 2 | 47,680 | 8.4; 39, 35, 34, 34 | 5.6; 38, 35 |
| 2 | 36,240 | 10.4; **65**, 37, 38, 43 | 6.1; **54**, 37 |

One shard gives the 4 cores per server of the runs on 10M nodes. In the second row, the capacity search ended at its lower bound. The 75 and 59 ms came after
their switches, and we did not find a cause. We suspected the garbage collection after an unload, but two instrumented runs had none. An
earlier run of 2 shards, with the overlap, had 69 ms in both rollbacks.

## Freeing at the pace of the next load

A build soon after a switch still needs the previous version's memory. Freeing as the image grows would not do: the image reuses the page
cache of its files, so the net allocation happens during the download. A busy server now frees one byte for each byte that it downloads, and
more if its images and live states together would grow. It frees everything at once only if the image doesn't fit otherwise, or if
the load begins within 5 s of the switch.

[release_pace.py](../../experiments/release_pace.py) replaces an image of 512 MiB, in three alternating runs:

| MiB of images and page cache | 0.3.0 | Now |
| --- | --- | --- |
| Largest drop within 2 s | 410, 408, 408 | 32, 32, 32 |
| Peak | 922, 920, 920 | 544, 544, 544 |

This measures the cause of the stall. The stall itself was not measured again on separate machines.

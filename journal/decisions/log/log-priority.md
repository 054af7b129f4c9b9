# Keeping the log fresh during builds and failures

**Problem.** At the [full load](../../measurements/cluster/full-load.md), 11.9% of the responses were degraded, and the acknowledgement p99 was
4.2 s. Both peaked while a build read the log.

## Reproduction

`unshare --net python -m journal.experiments.log_contention steady build cut-first cut-leader --gigabytes 4` runs three
real storage nodes in network namespaces. Each sends at most 300 MB/s through one FIFO queue, with a round trip of 6 ms.
48 writers send 463,000 events/s, 48 tailers read them, and 128 threads read a cut. There are no request processes, and
everything shares 4 cores, which are saturated during the build.

During the build's reads, in three alternating runs:

| | Lag over 1 s, share of samples | Acknowledgement p99, s | Duration, s |
| --- | --- | --- | --- |
| Before (a5152b3) | 13.9%, 10.0%, 14.7% | 3.0, 3.7, 3.7 | 20, 16, 18 |
| After (908621f) | 0%, with a maximum lag of 0.55 s | 0.56, 0.63, 0.67 | 19, 19, 19 |

A first run of the old code, with readers at normal CPU priority, gave 50% and 8.3 s. Without a build, the p99 rose from
0.19 to 0.32 s before to 0.33 s after, because commits are now 200 ms apart. A power cut of the first storage node
gave no lag over 1 s in 5 runs; a cut of etcd's leader does, as described below.

## Changes

1. **A send window for bulk reads.** Each of a build's connections may have megabytes in flight, and a commit waits behind
   all of them in every round trip. A storage node now counts the unacknowledged bytes of all bulk responses, and allows
   3 MiB while its relay is busy and 16 MiB otherwise. A rate limit was not built: it needs the link's speed, and wastes
   an idle one. Merges and repairs use at most four connections, and are not limited. The cost is at long round trips:
   at 30 ms, the build's reads took 31 s, with no lag over 1 s.
2. **Relays on all storage nodes.** Above 24 MB/s on the first relay, each server moves to the node that its name
   selects. 1.4M events/s then took 0.36, 0.67 and 0.43 cores, with a lag of at most 0.63 s (one run of 15 s).
3. **Heartbeats and open connections to every relay.** A timeout can't tell a dead relay from an etcd election, so each
   election made all servers commit directly. A working relay now sends a heartbeat every 0.25 s, and a silent one is
   replaced by the next within the same request.
4. **[Packed blocks](log-segments-and-compaction.md#packed-blocks).** A build read each unmerged byte 16 times.
5. **Aligned commits** ([commit cost](log-commit-cost.md)).

With 1 and 2 alone, the build's share of lag over 1 s was 0% in one run, and with 3 added, 1.1% and 0.6% in two runs on
a busier machine. The acknowledgement p99 was still 1.2 to 5.9 s. With 4 and 5 it was 0.73 s. We did not separate 1
from 2.

## etcd blocks all reads for 7 s after an election

Cutting the power of etcd's leader left the lag above 1 s for 9 s, although commits resumed after 2.4 s. I first tried
to reproduce that on loopback, and 21 elections showed nothing. At a round trip of 30 ms, etcd 3.4.16 logged "timed out
waiting for read index response" exactly 7 s after each of 7 elections. That fits a new leader that drops read requests
until its first commit: a member has one such request at a time, and all its reads wait behind it. The servers' leases
last 5 s, so they would have refused requests too.

A read that is unanswered after 1.2 s is now repeated as a transaction with an unused delete, which goes through the
Raft log. That alone still gave a lag of 8 s, because every read waited the 1.2 s again. The client therefore stays on
that path for 7.5 s. In those 7 elections, the lag then exceeded 1 s for 0.6 to 1.3 s each.

Acknowledgements recover more slowly. The slowest took 1.9 to 3.9 s in 10 leader cuts at 6 ms, and 7.1 s in one more,
whose cause we did not find. At 30 ms, with a cut every 12 s, it took 4.2 to 6.4 s.

## The seconds after an election

A trace of the slow operations at 30 ms showed that the election takes 1 to 2 s, and the stalled transaction at most 2.3 s.
The rest came afterwards. A relay's transaction fails if any sender has committed elsewhere, as have those whose first relay
died before its answer. The relay then uploaded again, and after a second failure closed all connections. Those servers
moved to the next relay, and failed its transaction in turn. In one run on an overloaded machine, that never ended.

- After a stall, a relay reads the epochs first, and answers a request that is already committed with its offset.
- It drops the requests of senders that have left, and repeats until the others are committed.
- After one relay has timed out, the next gets 1.5 s of silence instead of 0.45 s. All attempts get 4 s instead of 3 s.

The slowest acknowledgement per cut of the leader, at 463,000 events/s on 3 cores. The runs did not alternate.

| | Round trip | Seconds |
| --- | --- | --- |
| 0.2.0 | 30 ms | 4.9, 6.6, 6.0, 5.1; in a later run 4.5, 4.2, 2.8, 3.7 |
| The last two changes, with 2 s of silence | 30 ms | 5.2, 4.3, 4.4, 6.5; 3.5, 4.7, 6.0, 4.7 |
| All | 30 ms | 4.5, 3.2, 3.8, 3.6, 4.8, **6.4**, 3.5, 3.5 |
| All | 6 ms | 2.2 to 3.4 in 10 cuts |

The two runs of 0.2.0 differ by more than the changes gain, so the gain is not established. The 6.4 s began with a split
vote, which made the election take 2.8 s. A split vote would also fit the earlier 7.1 s, which did not recur.

## Loading a version

I expected sorting and decoding to explain the 150,000 events/s at which servers replayed. They don't: `python -m
benchmarks.log_replay` gives 1.06M to 1.18M events/s in three runs. The kernel has 59% of the samples, the sort 9%,
Parquet 9%, item lookups 8% and copying IDs 8%. So the reads were the likely limit: one at a time, hedged after 0.25 s,
from two overloaded nodes. They now use all nodes, hedge after 1 s and overlap with applying. Decoding in a second
thread was not built, because it would take another core from requests.

Servers also downloaded files at the link's full speed, and on those machines the network runs on the server's cores. A
server that answers over 1,000 requests/s now downloads at 15 MB/s per core. Neither change is measured here on separate
machines.

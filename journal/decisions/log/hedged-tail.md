# Hedged polls, and decoding ahead

**Problem.** At 150M nodes, a silent storage node flagged 32% of the responses for 10 s. And a subscription decoded one part of the log at a time, between the
live state's writes, so hides and deletions waited for the whole backlog of events.

## Polls

By the code, one silent node could cost a poll four timeouts in a row, against the 1 s of `pool_max_lag`:

| Wait | Before | Now |
| --- | --- | --- |
| The relay | 0.45 s of silence, and 4.5 s if it still sent heartbeats | After 0.35 s the next relay gets the poll too, and the first answer counts. |
| The next relay's etcd member | Any member, so possibly the silent one: 0.3 s | Its own |
| The next relay's position | That of its last poll, however old. It then sent old blocks instead of the new ones. | After 2 s without a poll, the caller's |
| Blocks that the answer lacked | Possibly the silent node: 0.25 s, again every 5 s | A node is avoided while its relay is. |

An answer now carries at most 1 MiB of blocks instead of 16. So its delay measures the node and not the event rate, and a hedge adds little work to an overloaded cluster.
The rest comes from the file service, on threads that no build shares. **Rejected, by reasoning:** always polling two relays, which doubles an idle cluster's polls, and a
shorter election timeout, which would let any stall of the leader's disk abort commits. No read can prove that it is current while etcd has no leader.

`benchmarks.storage_faults`, with 2 shards of 2 replicas, at 30,000 events/s and 200 requests/s. Flagged responses in the 30 s of a fault of the first relay's node, in %.
The runs alternated, at load averages of 50 to 130 on 32 cores. At 100,000 events/s and more, both versions lagged on that machine without a fault.

| Fault | The node's etcd member | Before (983d3147) | After |
| --- | --- | --- | --- |
| Paused | Follower | 0, 0.22, **13.8** | **15.8**, 0, 0 |
| Partitioned | Follower | 0 | 0, 0 |
| Five times slower | Follower | 0 | 0, 2.2 |
| Paused | Leader | 0.23 | 1.9, 1.9, 1.5 |
| Partitioned | Leader | 0.75 | 0.40, 3.9 |
| Five times slower | Leader | 0 | 0, 25.8 |

The 2.2, 3.9 and 25.8 are from the minutes with the highest load average. **These runs show no gain:** on loopback and at this rate, the old code rarely met several waits at once.

**The bold figures have another cause.** Both were in seconds 13 to 19. In a third such run we had the logs: etcd answered nothing for 4.5 s, and then the silent node's exclusion
was logged. etcd applies a member's removal only once its stream to that member has stopped, and a write to a full socket blocks for 5 s.
[member_removal_stall.py](../../experiments/member_removal_stall.py) confirms that: removing a paused follower took 0.01 s twice, and 4.7 and 4.5 s right after 8 MiB of writes.
So the stall needs the buffer to fill in the 5 s before the exclusion, which happened in 3 of 10 runs. A later exclusion would only move the coincidence to a lower commit rate.

**The fix:** before it records an exclusion, a storage node opens that stream itself, on the leader's peer port. etcd replaces a stream by a newer connection as soon as no write is
blocked, so the first byte on the new one proves that, and closing it leaves nothing to block. The wait moves out of etcd's apply loop. After 8 MiB, the removal then took 0.03 and 0.04 s,
against 4.5 and 4.1 s in alternating runs. Through a whole exclusion, with 1 MiB written 10 s after the pause, the slowest write took 0.08, 0.05 and 0.07 s, against 1.4, 1.9 and 0.09 s.
`benchmarks.storage_faults` was not repeated. The route is internal to etcd, so a failure only skips the step. We did not try a transfer of the leadership, which drops proposals itself.

### At 463,000 events/s

The same benchmark on an otherwise idle machine, with 500 requests/s and faults of 20 s. Both commits ran at the same time, on 7 cores per cluster, three times. a984da1a also has the new live state.
Flagged responses, in % of those 20 s:

| Fault | The node's etcd member | 983d3147 | a984da1a |
| --- | --- | --- | --- |
| Paused | Follower | 2.7, 1.3, 4.9 | 3.3, 0, 1.1 |
| Five times slower | Follower | 0, 0, 0 | 0, 0, 0 |
| Paused | Leader | 15, 13, 20 | **37**, 3.6, **41** |
| Five times slower | Leader | 57, 24, 42 | 7.5, 0, 0 |

A paused follower no longer flagged the first two seconds, as it had in every run. What remains is second 13, the exclusion.

**A mistake.** The bold runs were flagged for 10 s after the election, which is how long a late relay is avoided. An election makes all relays late. By the code, all nodes then counted as
avoided, and every read of blocks began at the first, which was the silent one. The relay that answers is now never avoided. That fix has a test, but **the benchmark was not repeated.**

## Decoding

A subscription fetches one group ahead, as before. Up to 8 threads now decode, filter, sort and date the following parts, and it applies them in order. One poll is always
running meanwhile, and its hides and deletions are applied between two chunks. A chunk that was prepared before a deletion is filtered again. Blocks were already narrow enough
that a server fetches at most 6 foreign slots at high rates.

`benchmarks.log_tail --events 15000000 --shards 2`, on 4 idle cores that also ran the storage nodes, and so with 2 decoding threads. Three alternating runs:

| Segments | 983d3147, M events/s | a984da1a | CPU ns per event, before; after | Of that in the event loop |
| --- | --- | --- | --- | --- |
| Merged | 3.6, 3.7, 3.8 | 7.8, 8.1, 8.2 | 258 to 276; 267 to 271 | 26 to 28; 12 to 13 |
| Unmerged | 4.6, 4.7, 4.5 | 7.6, 8.1, 7.0 | 218 to 225; 198 to 243 | 46 to 62; 52 to 58 |

| A merged segment's part, best of 10 on a busy machine | ns per event |
| --- | --: |
| Parquet, of which the two ID columns are 95 | 148 |
| Filters and the sort, as one `take` | 59 |
| 100,000 tombstones, of which the hash is 22 | 74 |

**Not adopted:** a table of fingerprint suffixes in front of the tombstones' binary search gave 60 ns instead of 74, which is about 1% of a replay.

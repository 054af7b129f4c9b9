# A fixed ring of events, and writer threads

**Problem.** One Python thread per server applied every event, so all responses were degraded from about 1.4M events/s, and a replay did 0.64M.
Events went to an arena that grew until a budget dropped the newest ones. In both long runs on separate machines that state had not recovered at the end.
After a rollback, the rolled-back events could fill it, and later ones were neither served nor built (limits1-4).

**Choice.** A version [divides its live memory once](../../../docs/memory.md#live-state). Events and new users share 16 rings, each with one writer thread at a time.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| One ring, or one per partition of the users? | 16, by the low bits of the hash. They need no atomic operation, and the state is the same for any thread count. | One ring: a thread would overwrite a block that another is searching, unless rounds reserve space. The price is that one flooding user wraps a sixteenth. Partitions by slot: a shard of ten has under two stripes. |
| Positions | 64-bit byte counts, which are never reused | 32-bit block numbers overflow after 9 hours at 500,000 events/s. |
| Blocks | Capacities double from 4 to 128, as before | The prototype's blocks of 8 events: a user with 10,000 events would take 1,250 dependent reads instead of 84. |
| Users that the version lacks | Nodes in the ring, chained from the newest. A node is copied forward when it gets old. | A table of their own would fill, and drop every later user. Hashes instead of IDs would let one user get another's events. |
| Which of those users lost all events? | A 64-bit Bloom filter per bucket, which errs toward the flag | Exactness needs unbounded memory. Flagging every unknown user after a wrap would flag all anonymous requests. |
| Replayed events that the version has read, of a user whom it lacks | They take no block, and infer no cluster, so a deletion derives their queue from the user's hash. | Inferring one: after a wrap, a deletion missed the entries without a flag. Adding such users to the filter would flag them although no build could end that. |
| Keys of new items | Never reused. A full table drops events, with the flag. | A ring of IDs: queues, counters, hidden bits, attribute cells and cached lists all hold keys, and a stale one would name another item. |
| When is a build requested? | At three quarters of a ring, counted from the first event that the graph lacks, or [earlier](#the-rings-size) | Counting all allocations: the replayed pool window would request builds that free nothing. |

A reader copies a block and then checks its position against the ring's bound, so a paused process never returns overwritten events.
Each block has the position of its list's first block, which makes the flag one comparison.

A chunk of up to 65,536 events passes four steps, and different chunks are in different steps. Threads find the items for ranges of rows. One thread gives
new items their keys, so that keys don't depend on timing. Each thread then scans one byte per row, and applies its partitions' rows. Last, three threads write
the pool, the item queues and the counters.

## The ring's size

On [servers of 24 GiB](../../measurements/cluster/150m-nodes-on-changed-words.md), a version that filled the graph memory left a ring of 1.5 GiB, or 13 minutes of events. A build and its
publication take as long there, and a burst of two minutes adds 30M events. So the ring needs about 90M. The same limit gave the planner 84 machines for 2.9B nodes.

Bytes per event, counted from simulated blocks, for skewed users with a mean of 10 events:

| Layout | Bytes | Blocks that a request reads | Why not |
| --- | --: | --: | --- |
| **Records of 24 bytes, doubling capacities** | **39.8** | 3.8 | |
| Capacities that grow by half | 35.5 | 5.0 | Each block is a dependent cache miss. |
| Records of 20 bytes | 33.7 | 3.8 | A deletion needs the event's own time and number, and a retry its whole fingerprint. |

So the division changed instead. The ring has three quarters of the live memory, not half, and small servers have more live memory, because their shards' events per build don't shrink with them.
A server of 24 GiB then has 3.6 GiB, or 95M events. By the planner, 290M nodes keep about a quarter of their list entries there instead of 35%, and 2.9B nodes need 74 machines.
A reserve that follows the observed rate would not help the first version after a bulk load, which has seen no rate.

A server also requests a build once its ring has less room than 2.5 times the events that arrived within the last build's duration. It doesn't extrapolate a shorter period,
so a brief burst causes no build, and no request comes below 29% of the ring. With 2, the margin would not cover that burst. With 3, a refresh of 2 hours would need more shards.

## Where the time goes

`benchmarks.live_writer`: 20M items, 2M users with 128 items each, and 3.7M skewed events per simulated hour. One run on a quiet machine with 32 AMD EPYC vCPUs,
in the second hour, without overlap between the steps.

| Step, in wall ns per event | 1 thread | 6 threads |
| --- | --: | --: |
| Find the items | 186 | 84 |
| Give new items their keys | 10 | 10 |
| Users | 634 | 246 |
| Tables | 270 | 170 |
| Merge the counters | 79 | 89 |
| **CPU of all threads** | **1,179** | **1,459** |

An event touches about 40 cache lines in 15 pages (counted from the layout), and 16 overlapping misses of 100 ns would take 250 ns. On a busy Intel machine,
prefetch instructions had 52% of the user kernel's samples, because they wait for address translation. The divisions for ring offsets had 1%.

| Change, on that busy machine | Users' step, ns per event |
| --- | --- |
| Huge pages as the rings fill, together with prefetches of long blocks | From 2,165 to 1,278 of wall time, one run each under different loads. CPU of all steps fell from 2,216 to 1,559. |
| Prefetches in short loops of their own | 1,354 to 1,355, and 1,433 to 1,284: within the noise |

With a ring of 384 MiB, the live state took 634, 758, 772 and 773 MiB after each of four hours, and private memory stayed at 559. The ring wrapped in the second.
An event takes about 44 bytes at 2 to 4 events per user. The former arena's record had 20 bytes, and this one has 24.

`benchmarks.live_load` on the quiet machine: 2 shards of 2 replicas, 4M users, untuned, beside 20,000 requests/s. Each line is one run.

| Code | Events/s | Seconds | Flagged | Acknowledgement p99, ms | Cores of the four main processes |
| --- | --- | --: | --: | --: | --: |
| 7a8cd6a0 | 1.5M; then 2.2M | 20 | 1.1%; 92% | 386; 785 | 6.5; 8.8 |
| 7a8cd6a0 | 3.0M | 20 | 93% | 305 | 9.3 |
| 41c9c8b3 | 1.5M | 20 | **None** | 166 | 5.7 |
| 41c9c8b3 | 2.2M; then 3.0M | 15 | 88%; 90% | 258; 714 | 8.6; 10.1 |
| 41c9c8b3, with streams capped at 12 MB/s instead of 40 | 2.2M; then 3.0M | 15 | 80%; 89% | 241; 306 | 8.8; 10.6 |
| 41c9c8b3 | A burst of 4.1M, in a closed loop | 10 | Until 7 s after its end | 325 | 9.5 |

The later code fetches the next log read while a large one is merged and sent, and no longer rescans the counters for each displaced leader. We measured those two only together.
It also had timers around each step. On 6 cores, a restart took 6.1 s without events, and 14.7 s more with 35.6M: **2.4M events/s,** from 2.0M with the earlier code.

| Wall ns per own event, in one period of 7 s | Overloaded at 3M events/s | Replay on 6 cores |
| --- | --: | --: |
| Find the items | 330 | 240 |
| Users | 510 | 270 |
| Tables: all; pool, item queues and counters, side by side | 410; 330, 250 and 120 | 220; 180, 130 and 70 |
| Merge, send, and other shards' frames | 130 | 10 |
| The feed waits for the log's next chunk | 150 | 0 |
| **All, with their overlap** | **760** | **400** |

## What stands in the way

**The aims of 3M events/s are missed,** for the cluster and for the replay. Wrong guess: that threads for the users' step would suffice.
A server applies 1.3M to 1.4M events/s on 2.6 cores, while a third of the machine is idle. And the lag passes 1 s well below that rate, because each read's backlog lengthens the next.

- Eight threads gain little in a server. Finding the items takes longer there than on one thread of `benchmarks.live_writer`. We did not find out why.
  The candidates are chunks of few rows, the page faults of each chunk's new arrays, and waits for the GIL.
- The tables and all frames share one lock, which takes 540 of the 667 ns that 3M events/s in 2 shards allow. The pool's write is the longest, and grows with a queue's active users.
  Splitting it by cluster needs change bitmaps whose words no two threads share.
- Each step waits for its slowest thread. Under a load average of 100, steps took about ten times as long.

A bot that repeated one item held a shard at 65,000 events/s, because each event compared 10,000 fingerprints one by one. They are now an array of the block, and are compared
in vectors: 155,000 to 226,000 events per CPU-second on a busy machine.

Not measured: 10 shards at 5M events/s, runs of 5 minutes, and 2.2B items. The page index of changed attributes still takes a page of memory for a change of an untouched
range of items, up to a quarter of a byte per item and attribute.

One fault campaign (`--config small_memory`, 9 faults of servers, with a wrap) had no violation. Its flood now exceeds a partition in one batch, so that no build can prevent the wrap.

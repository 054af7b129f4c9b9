# Shards exchange changed words

This supersedes the activity log of [live-broadcast.md](live-broadcast.md), and the checksums, backlog and error bounds of [user-removal.md](user-removal.md).

## Problem

Every server applied every event of the cluster, on one thread, at 274 to 542 ns each: 2.4 cores at 5M events/s. A sender kept its activities for
late subscribers, and thinned the old ones, so replicas had different counts. A deletion subtracted one replica's events from sums that another had
built, so a checksum guarded each change of replica, and a mismatch rebuilt all tables under the flag. In a run on separate machines, 43 of 44 servers did that.
Exact removal also needed five sparse arrays by item. Among 2.2B items, an event on an untouched item took 11 kB.

## Design

| Table | A shard owns | A receiver |
| --- | --- | --- |
| Cluster queues | Whole stripes. Beyond 16 shards there are more stripes, and a request draws from 16 in rotation. | Stores the word |
| Item queues | The cells of its stripes | Stores the word |
| Counters | One part per item, which it counts in doubles | Stores the part, and sums the item's parts again |
| Removed items | One word per item: its deleted users in the version, and whether it has a live user | Blocks an item whose deleted users reach its degree |

A writer sets a bit per changed row. After each read of the log, it sends the current values of those rows. Every message is idempotent, so nothing
depends on what a receiver had before. For shard counts that divide 16, the words are the same as with one shard.

**Bytes.** A stream gets 16 MB/s divided by the other shards. Pool words and the changes of deletions always go, and complete the frame's offset. Counters get two thirds of the
rest, which is at least half. A deletion marks every cell that its user could have had, because a receiver may still hold a word that the owner has since overwritten.

**Sources.** A stream that is late, or whose source is leaving, opens connections to the other replicas, which send only their offsets. It asks the first that is current, and has
passed all applied deletions, for a snapshot. So replicas that are all late cause no snapshot. Replicas place pool entries differently, so a queue must come from one
source. The snapshot replaces whole clusters in order, and the old stream keeps those that it has not reached. The lower of the two offsets counts meanwhile. Once the pool is
complete, the new offset counts alone, unless it passes a deletion. Counter parts carry the subscription's number, and the snapshot's end clears the older ones.

A displaced server leaves the routes 5 s before it unloads, and [later if its subscribers need that](#swaps-and-bursts).

**Priorities.** All writes of the tables share one queue. The server's own log waits for at most one frame, and frames for at most one section of a snapshot. With a fair
lock, [40 servers never left a cycle](../../measurements/cluster/150m-nodes-on-changed-words.md#what-broke) of late sources and snapshots.

## Measurements

All ran on a machine whose other work kept the load between 40 and 130, so the times are CPU times, and high. Each is one run.

`benchmarks.live_tables` has the tables of 2.9B nodes and 45M active users, without a network or the users' kernels. Its shard has one stripe, the fewest. These runs had a limit of 40 MB/s.

| Cores and bytes of one server | 5M events/s, 10 shards | 463,000 events/s, 20 shards |
| --- | --: | --: |
| Own events: pool; item queues; counts; sums | 0.14; 0.11; 0.08; 0.10 | 0.04 together |
| Collecting and encoding frames | 0.04 | 0.02 |
| Applying the other shards' frames | 0.30 | 0.52 |
| Before: applying all events, at 542 and 274 ns on a quiet machine | 2.7 | 0.13 |
| Received MB/s: pool; the rest | 57; 10 | 6; 34 |
| Before: 32 bytes per event | 144 | 14 |
| A snapshot: MB, of which the pool; the sender's and the receiver's seconds | 78, 49; 0.2, 0.3 | 39, 18; 0.2, 0.5 |

**At the reference rate, that limit cost more than the activity log:** an event changes about six words, and a part's sum reads all shards' parts. The benchmark overstates that sum, because every shard
has the same items. With different cold items it took 0.44 cores. The limit for a stored word is one overlapped cache miss, about 10 ns. Stores take about 35, and translating keys as much again.
With all 900M users active, queues overflow, and the pool alone took 78 to 84 MB/s, and 231 MB in a snapshot.

With the final limit of 16 MB/s and 10 shards, at a load near 30, a server took 0.59 cores and received 65 MB/s at 5M events/s, and 0.20 cores and 16 MB/s at 463,000.

Deleting 161,000 of globo's users took 0.7 CPU-s instead of 2.1, and 1.5 instead of 11.4 summed over 8 shards. The declared tables of the reference graph in 20 shards fell from 13.2 to under 4.8 GiB.
With 1.7M items in 2 shards, they rose by 17 MiB.

| Recall@20 / recall@200, `benchmarks.sharded_recall` | Before, at 983d3147 | 1 shard | 8 shards | 1 shard, parts for a third of the items |
| --- | --- | --- | --- | --- |
| deskdrop | 81.39 / 87.78 | 81.39 / 87.80 | 81.39 / 87.80 | |
| globo | 69.36 / 89.60 | 69.26 / 89.62 | 69.26 / 89.62 | 69.27 / 89.61 |
| kuairand | 19.11 / 57.98 | 19.09 / 58.00 | 19.08 / 58.00 | 18.75 / 57.49 |
| rees46 | 48.06 / 70.53 | 48.01 / 70.55 | 48.01 / 70.55 | 48.00 / 70.54 |

The last column imitates a catalog of millions of items. It costs 1.8% on kuairand, where nearly all items have live events. These logs are too slow to reach the limit on bytes.

Two fault campaigns at a79cb27b had no violation: 12 faults of servers (seed 101, 104,107 operations), and 8 during swaps of 8 servers (seed 13, 94,749 operations, no case of `shard_isolation`).

`benchmarks.server_faults`, at 100,000 or 200,000 events/s, flagged 0, 0, 0 and 49% with a paused server, and 0, 0, 0, 7.8, 33 and 54% with one that was five times slower. A run without
a fault flagged 25%. In the one flagged run whose logs were kept, all servers also lagged the log. So the hedge works, but the share needs a quiet machine, and the flagged runs are not explained.

## Swaps and bursts

The halves of a swap are not replica groups, so about half of the serving servers' streams lose their sources at its start. Then each server of the second half asks the first for all tables.
By their layout, those have 1.1 GB at 290M nodes, and the small machines take 85 MB/s beside requests. Five seconds could not suffice, and those snapshots were not paced.

| Change | Why |
| --- | --- |
| A subscriber tells its old source, four times a second, that a snapshot is running. A leaving server waits for the last such message, for up to 2 minutes. | A paused subscriber, or one without another replica, then holds nobody. The cost is a longer time at half of the capacity. |
| A busy sender paces a snapshot, at 60 MB/s divided by the other shards. The subscriber lifts that when its source is late or lost. | Pacing at the receiver would also delay the changes between the sections. The downloads' adaptive rate would fall to its minimum on a server with twice its load. |
| A late source's successor must be 0.3 of `pool_max_lag` ahead of it. | An empty frame arrives before the source's large one, so an equally late replica won. In a profile of an overloaded server, snapshots had half of the samples. |
| Frames are split into byte planes, and compressed with LZ4. | On the small machines, a byte costs more in TLS and the tunnel than 1 ns of decoding. |

| Codec, for 290M nodes at 2.5M events/s; one busy run | Share of the bytes: changes; snapshot | ns per byte: encoding; decoding |
| --- | --- | --- |
| **LZ4** | 0.52; 0.43 | 2.7; 1.0 |
| zstd, level 1 | 0.46; 0.32 | 4.6; 2.0 |

The changes of that run had 37 MB/s before compression. Swapping whole groups would avoid the first snapshots, but zones, and not groups, choose the sources.

`benchmarks.swap_load` on the quiet machine: 5 shards of 4 replicas with TLS, 1.5M nodes, 40,000 requests/s. One run per commit, with the same events per shard as 463,000 and 2.5M events/s in 10 shards.
The later commit also has compact blocks and cheaper forwarding, and its host withheld 2 cores, so no change is isolated.

| Events/s | Flagged, routed and plain: f363f54a | 89911aae | Acknowledgement p99, ms | Cores of the 20 main processes |
| --- | --- | --- | --- | --- |
| 230,000 for 15 s | None | None | 248; 261 | 5.7; 7.3 |
| 1.25M for 20 s | 51%; 72% | **8%; 25%** | 617; 424 | 14.8; 16.1 |
| 2.5M for 15 s, which saturates the machine | 91%; 87% | 91%; 88% | 3,245; 3,522 | 13.0; 12.9 |

**So a burst still sets the flag,** mostly for late streams. Applying counter parts is a receiver's largest cost, and shares a frame and a lock with the pool's words.

Two swaps under load ran on the shared machine, with 3 shards of 4 replicas in cgroups. Their tables were small, so they show no long handover. The quiet run ended before its swap.

| Nodes; events/s; requests/s | Machine | Until the commit; the second half, s | Flagged | Refused | Fullest server, of its limit |
| --- | --- | --- | --- | --- | --- |
| 600,000; 100,000; 16,000 | A load near 40, and a raised priority | 15; 12 | **0 of 1.44M** | **0** | 1,104 of 1,600 MiB |
| 1M; 140,000; 26,000 | A load near 95 | 40; not recorded | 52%, also before the swap | 6.5%, for overload | 1,381 of 1,700 MiB |

A campaign of 5 faults during swaps of 8 servers (seed 13, 70,583 operations) had no violation, and again no case of `shard_isolation`.

**Two faults that a review found.** A shard counted an item's live events in one byte, and assumed that an item with 256 has a counter part. If another item had taken that row, deleting the
version's users blocked the item. A small hash table now has the carries. And a replica whose log had lost a deletion flagged its own responses, but not those of its subscribers.

## One slow replica flagged a third of the cluster

With 290M nodes on 40 separate machines, 463,000 events/s and no fault, 5% of the routed and 30% of the plain responses had the flag. One server with idle cores trailed five of its nine streams
by up to 46 s. Its kernels took 0.3 cores, and its threads 0.8. A third of all servers reported its shard as late again and again, although three replicas were healthy.
During a swap, which saturated the request processes, 56% and 66% had the flag, and handovers took about 100 s. The causes below come from reading the code.

| Cause | Change |
| --- | --- |
| A stream returned to its preferred replica after 30 s, if one frame of it was current. | It watches that replica for 5 s first, and not within 300 s of seeing it late. It tries other candidates in the order in which they were last late. |
| A successor's offset limits the stream's, and nothing replaced a slow successor. | One that is late by twice `pool_max_lag`, beside a current source, is cancelled. |
| A source did not count as late while one of its frames was applied, which closed the connections to other replicas. One server was late on one stream for 7 minutes. | It stays late for 1 s. |
| A snapshot was paced again whenever its late source recovered for a moment. | It stays urgent until the pool is complete. |
| The write lock was held across two thread handoffs and several turns of the event loop per frame. | One thread runs all queued writes. Messages of up to 500 kB are decoded on the event loop. |
| Writes ran at niceness 10, and so did the parallel writers that such a thread had started. | After the replay, they have the process's priority. |

With nine backlogged streams of that size and an event loop that is a third busy, the queue applied 225 to 246 frames/s, against 164 to 205 (three alternating runs on a shared machine).
`benchmarks.server_faults slow`, for 80 s at 50,000 events/s, flagged 4.6% before, 2.5% after all changes but the third, and none after all. Each is one run beside a test suite, whose load varied. None of this has run on the separate machines.

A frame still takes about twice its uncontended time, probably in waits for the GIL. Translating keys in one kernel gained nothing measurable, and `store_parts` already prefetches. Counter parts are half of a receiver's time.
They are not dropped when it is behind, because nothing would send them again, and not deferred, because they must precede a later deletion's parts. A lower `RECEIVED_BYTES_PER_SECOND` is the remaining way to shed them.
The cost of avoiding replicas is that more streams may cross zones.

## Options and wrong guesses

- **A full table of parts per shard,** as in the prototype, takes 5.4 GB with 20 shards. The parts now take as much as the counters, and items share them sooner: from 524,000 keys.
- **Mirroring counter rows** fails, because the key of a new item differs by server. Receivers place a part by their own key, and a deletion sends an empty part by item.
- **Adding the difference of a part** to the sum would avoid reading the other parts, but drifts in fixed point. Summing again also makes all servers round alike.
- **Fixed-point counts on the owner** need the error bounds that this change deletes. Doubles cost 32 more bytes per row.
- **Deciding "has a live user" by the counters alone** blocks an item whose row another has taken. A hashed count errs the other way, and breaks the promise. So a server has
  one byte per item, and shards state their live users for the few items whose other users are all deleted.
- **One budget for counters and item queues** sent no item queue word at all in the first run with a full pool, because a block of counters always overdrew it. Each table now carries its own excess.
- **Leaders without a counter** made every takeover of a part update the leaders, which reads the bitmap of blocked items. A leader now always has its counter. That took the
  counters from about 850 to 400 ns per event, in runs that also differed in the users and in the machine's load.
- **A limit of 80 MB/s** met the target of 100, but the small separate machines saturate near 85 MB/s beside requests, and then all their streams are late.
- **A limit of 40 MB/s** failed there too: with 150M nodes in 10 shards, 463,000 events/s and 250,000 requests/s, 76 to 100% of the responses were flagged (7e22efa5), against 0.05% with
  the activity log. That commit still had the refills below, which led its profile. Two more causes are likely, but were not isolated. The limit is always used, which tripled the old bytes.
  And snapshots could feed on each other: a receiver with a full link sees all sources late, while the other replicas' empty frames arrive in time. All streams also returned to their preferred replicas at once.
  Now the limit is 16 MB/s, many late streams prevent changes, and returns take turns at 10 MB/s. The cost: if a quarter of a server's sources go silent together, they are replaced only after 4 s.
- **The fault test found deleted users' items without the flag,** in 4 responses within 0.1 s after a shard's restart. Readers cache the trending list for that long, and only the
  deleted rebuild had expired it. Now every deletion and snapshot does.
- **Refilling the leaders after every sum** read 32,768 counters whenever a leader lost a shared row. Only deletions refill now, which took the sums of a shard's own events from 0.19 to 0.013 cores.
- **A snapshot could leave an item visible whose users were all deleted.** If another item took its part's row, nothing checked it again, because a replica that loads after
  a deletion has no word about it. A snapshot now checks the displaced items. Checking all removed items instead would read up to 6M degrees under the write lock.
- A 64-bit multiplicative hash crashed a kernel: numba declares signed products free of overflow, so LLVM removed the mask.

## Known issues

| Issue | Result |
| --- | --- |
| swaps-1 | Gone. Nothing is rebuilt. |
| owners-1 | Gone. Only the owner keeps a cell's user, so it can afford all 64 bits. |
| removal6-1 | Gone. A row records the number of the event that took it, and the ring each event's number. |
| journal-32 | Sampled counts and the order of nearly equal counts are gone. A deletion no longer restores replaced entries at all. That needs a history of the queues, and any bounded one has the same case. |
| history-3 | Stays. A deletion that takes over a second must set the flag anyway, because its items are still shown. Hides that passed it would not end that flag, and they write the same leaders. |

## Limits

- A receiver's bytes and CPU still grow with the rate of pool words: 12 bytes per event, and more when queues overflow.
- A source that goes silent leaves a gap as long as the pool's snapshot. At the reference size, that may exceed `pool_max_lag` on its subscribers. This was not measured.
- At the reference rate, counters and item queues already exceed their bytes. By their sizes, other shards' changes then trail by about 10 and 30 s. The effect on recall was not measured.
- The pool's overflow blocks are allocated on first use, so they are bounded but not part of the declared tables.

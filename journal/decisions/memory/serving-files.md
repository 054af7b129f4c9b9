# Serving files and rounds

Format 7 replaces the histories and IDs below with [short rows](short-history-rows.md) and [binary cells](id-cells.md).

## Problem

Memory sets the machine count, and messages between shards set the CPU cost of sharding. The format decides both.

## Format

- A list entry is a 32-bit index and an 8-bit level, with weight `scale * level**2`. Entries are interleaved and
  heaviest first, so a prefix is one byte range, and a reply is a copy of it. Sorted, delta-coded indexes would
  forbid prefixes. Indexes of 24 bits would save a fifth, but only below 17M items, where memory is no limit.
  Neither was built.
- A history entry has the same size. It keeps the order and whether two timestamps are equal, not the timestamps.
- IDs are in cells of a fixed width, so an index gives its ID in one cache miss. A directory of 2 bytes per node
  leads from a hash to its cells. No hash is stored, and IDs are compared exactly.

A batch takes two rounds: users' profiles, then lists and queues. Sharded item IDs add a third.

## Trade-offs

Engine CPU without sockets, on the 2M-node graph with batches of 128. Ratios are medians of 40 interleaved slices.
`python -m benchmarks.engine` has the switches `--no-replicate-ids` and `--no-hot-rows`.

| Variant | CPU, 8 shards | CPU, 16 shards | Bytes between 8 shards per request | Rounds | Copied to each server |
| --- | --: | --: | --: | --: | --: |
| **Replicated item IDs and hot rows** | 1 | 1 | 4,590 | 2 | 50 MB |
| Item IDs by a round trip | 1.15 | 1.11 | 6,670 | 3 | 20 MB |
| No hot rows | 1.06 | 1.02 | 7,260 | 2 | 39 MB |

The same over sockets, on 10M nodes in 8 shards, with batches of 200. Each loser ran three times, at the same time as the
chosen design ([request-roofline.md](../../measurements/requests/request-roofline.md)). All four returned identical responses.

| Variant | CPU of the request processes | p99, ms | Bytes between shards per request | Bytes per node |
| --- | --- | --- | --: | --: |
| **Replicated item IDs and hot rows** | 1 | 32 to 36 | 4,492 | 341 |
| Item IDs by a round trip | 1.18, 1.20, 1.17 | 36 to 37 | 6,621 | 341 |
| IDs inside the lists (`experiments/inline-ids.patch`, against db413fb) | 1.25, 1.22, 1.14 | 36 to 38 | 13,023 | 977 |
| No hot rows | 1.02, 1.07, 1.02 | 33 to 36 | 7,243 | 335 (derived) |

Inline IDs move the IDs of 1,500 entries to use 200, so they cost as much as the round trip that they avoid, and nearly
triple the memory. The experiment even favors them: live entries still take their IDs from the replicated table. Item
IDs are therefore replicated up to 1 GiB, about 48M items, and sharded beyond, so that no server needs an entry for every
node of a larger graph. [active-pool.md](../live/active-pool.md) has the third trade-off. A full pool on each server would remove
neither a round nor a peer, because a batch's list reads reach every shard anyway.

With sharded IDs, the tailer looks up each event's item remotely, without a cache. Rare items make the round
necessary anyway, and one run showed no cost: 1.4 µs per event against 1.5.

## Size

The 10M-node graph took 341 bytes per node: item lists 202, histories 67, user lists 39, item IDs 15, user IDs 11, hot rows
and cluster lists 7. Most items have few engagers and are rarely seeds, yet each had up to 50 neighbors. A served list now
has at most `max(floor, factor * sqrt(degree))`. The table gives bytes per node, recall@20 and recall@200, from one untuned
build per dataset with the list limits of large graphs.

| Factor, floor | Synthetic, 400,000 nodes | gowalla | tmall | deskdrop | tiktok | movielens |
| --- | --- | --- | --- | --- | --- | --- |
| 12.5, 50 (before) | 334, 14.34, 34.93 | 315, 18.49, 46.61 | 474, 14.34, 38.94 | 305, 18.55, 49.49 | 223, 8.34, 26.22 | 344, 13.85, 46.44 |
| 12.5, 32 | 288, 14.33, 34.94 | 295, 18.48, 46.55 | 472, 14.33, 38.94 | 271, 18.56, 49.50 | 202, 8.32, 26.31 | 280, 13.84, 46.35 |
| **12.5, 16** | 270, 14.35, 34.97 | 294, 18.48, 46.55 | 472, 14.33, 38.94 | 256, 18.50, 49.60 | 187, 8.35, 26.33 | 239, 13.78, 46.30 |
| 8, 12 | 227, 14.35, 34.91 | 243, 18.32, 46.12 | 405, 14.36, 39.03 | 216, 18.40, 48.34 | 165, 8.29, 27.32 | 192, 13.55, 45.24 |

The last row reaches the aim of 250 bytes for free on the synthetic graph, but costs 1 to 2.6% of recall@200 on three real
datasets, so it was not chosen. Graphs of up to 200,000 nodes keep their full lists.

## Format 3 against the floor

List entries now take 4 bytes up to 67M items, and history entries 8, because they keep a time and event types. These are bytes per node
from `benchmarks.capacity_sizes --nodes 1000000`, one run of each release. The floors are estimates.

| | 0.4.0 | Format 3 | Floor |
| --- | --: | --: | --- |
| Item lists | 374 with the next two rows | 189 | 165: 20 bits of index and 8 of level. At 50M nodes the index needs 25 bits, so 4 bytes are the floor for lists that allow prefixes |
| Histories and user lists | | 155 | About 130, with 20-bit indexes |
| User IDs and codes | | 11 | About 6 |
| Item IDs and codes | 15 | 18 | About 8 |
| Cluster lists, popular items and item counts | 2 | 23 | |
| All | 391 | 396 | About 330 |
| A live event, from 240 to 960 s at 30,000 events/s | 34 | 22 | 16: a key, a time, a fingerprint and two levels |

So the item lists, which every server holds, shrank by a fifth, and the histories' times and the item counts took that back in total.
The live state fell from 1,150 to 817 MB after 960 s, but rose from 149 to 227 MB after 60 s, because the counters and item queues have
fixed sizes. The activity log is not included: 40 bytes per event, for the newest 16M of all shards or 60 s, and a sixteenth of that afterwards.

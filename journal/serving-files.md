# Serving files and rounds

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

Sockets would add to both losers' costs; that was not measured. Item IDs are replicated up to 1 GiB, about 48M items, and
sharded beyond, so that no server needs an entry for every node of a larger graph. IDs inside the lists were not
built: 16-byte cells would make the lists 3.4 times as large, to save the same round.

With sharded IDs, the tailer looks up each event's item remotely, without a cache. Rare items make the round
necessary anyway, and one run showed no cost: 1.4 µs per event against 1.5.

## Size

The 2M-node graph takes 344 bytes per node: item lists 203, users 117, item IDs 15, hot rows and cluster lists 10.

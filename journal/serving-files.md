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


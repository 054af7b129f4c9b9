# Pruned item lists on every server

## Problem

Release 0.5.1 sharded the item lists that didn't fit on a server, and each batch of requests then waited for every shard.
At 150M nodes the best run had a p99 of 101 ms, and one with a slow server 1,582 ms.

## Decision

Every server holds all lists, pruned to a byte budget by one global threshold. Entries take 4 bytes for any number of items.

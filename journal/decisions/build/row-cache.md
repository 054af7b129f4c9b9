# A worker's cache of operand rows

## Problem

`item-edges`, `user-edges` and `pagerank` moved 970 of the 1,445 GB of a build of 150M nodes. A task fetched each row once per block of its
references, so a segment crossed the network about 45 times, and often several times to one worker. A broadcast avoided that only below 27
workers and only for the I-I operand. It also wrote its copies to disk: at the reference load, up to 8 TB per build.

## Options

A segment of `n` items has `n` readers, and `w` workers need `w * (1 - exp(-n / w))` copies of it. These figures are derived, for `n` = 48.

| Option | Copies with 16 workers | With 48 | With 250 | Decision |
| --- | --: | --: | --: | --- |
| Fetch per block | 42 | 46 | 48 | |
| Broadcast | 14 | 46 | 248 | Deleted |
| **Keep fetched rows in the worker's memory** | **13** | **29** | **43** | Built. It never moves more than either, and serves all three products. |
| A grid of item blocks by column blocks | | About 30, with the partial lists | | No. Each worker would hold a quarter of the operand, and lists need a merge. |
| Delta-coded rows | | | | No. Sorting saves 4 of 27 index bits, and the time order then takes 6. |

## Design

A table has 8 bytes per row: the address and length of the row within the response that brought it. A fetch marks the absent rows as
requested, so that concurrent tasks wait for them. Without that, a stage of one wave would fetch every row once per thread. Nothing is
evicted, because reads are uniform over the stage. A table is freed with its stage.

The cache is anonymous memory, unlike the broadcast's page cache. So workers that share a machine divide it by their threads, and the
limit leaves all of `task_memory` to the tasks.

## Measured

MB sent in `benchmarks.build_network`, with 16 workers and 1M nodes, in one run each. The earlier run is [that of the threaded transfers](build-transfers.md),
without a broadcast. The cache was not measured by itself: the earlier `pagerank` also computed the items' user neighbors, a third of its reads, and copied its outputs.
More workers gain less, and so does a larger graph, whose popular rows have a smaller share.

| | `item-edges` | `user-edges` | `pagerank` and `lists` | All stages |
| --- | --: | --: | --: | --: |
| Before | 3,978 | 1,412 | 4,524 | 12,897 |
| The cache and [single copies](single-copies.md), in a build with one slow link | 1,715 | 867 | 1,814 | 7,213; 6,300 to 6,700 without a fault |

# What a large build still waited for

## Problem

[48 separate workers](../../measurements/cluster/150m-nodes-on-changed-words.md) loaded 2.4B events in 135 s, while they were 80 to 93% idle, and built them in 220 s against a limit of 69.
We read that run's counters again, by process and by task. **No change below was measured on separate machines by itself.**

| Phase | Evidence | Limit |
| --- | --- | --- |
| The import | One machine of MinIO received 290 MB/s, and the other eleven about 25 each | That machine, through which all files were read: see below |
| `split` | All twelve received 80 to 125 MB/s | Presumably the latency of a task's 50 requests |
| The three products, 92 s | The event loops took under 0.1 cores. A core per machine was busy outside the worker, and one was idle. | The tunnel's one thread, at 177 MB/s each way. So the time follows the bytes. |
| `aggregate`, `index`, `sample` | The controller took 0.7 to 0.8 cores | Nearly the dispatch |
| All stages with many tasks | Their tasks' durations, spread over all threads, are 45 s less than the stages' | Tails, with 2.7 tasks per thread on unequal machines |

## Fewer requests to the archive

Reading a Parquet file of 14 MB took 14 requests in a row: two opens, three reads of its signature, the footer, and each column of each row group.
A task now downloads its files whole, if they have at most 64 MiB together, with two requests each. A worker gets two tasks per thread, so one
is converted while the other transfers. Larger files are read as before, because most of a wide table's columns are unused.

`benchmarks.import_on_workers --nodes 5000000 --s3 --s3-delay 0.3 --workers 2 --threads 2`, alternately, at load averages of 40 to 150:

| | Seconds for 80M events | GET and HEAD requests, the archive's maintenance included |
| --- | --- | --- |
| Before | 184, 122 | 1,267, 1,090 |
| After | 66, 45 | 566, 444 |

`split` divided its tasks by whole bundles. An import has 16, so at 4.6B events a task would have read 4 slots of 49 segments: 100,000 requests.
Tasks now also share a bundle, and read 64 slots of 4 segments: about 7,000. Both counts are calculated. The price is that hardly any part
is then merged on the worker that split it, where about half were.

**The main cause was another one,** which only a run of 290M nodes showed. Each listed file carried a pickled S3 client with the listing worker's endpoint, so all
workers read through one machine of MinIO. And while S3 was saturated, a stack dump found a thread in the unpickling of such a client, with the event loop waiting for the GIL.
That missed the heartbeats: with twice the tasks, 10 to 30 of 60 workers counted as down, and nothing was saved after 110 s. A worker now reads all files with one client from its own environment.
A patch to that effect left no worker down, and had read 63% after 45 s.

**Wrong guesses:** that the first machine whose counters we read was typical, so that MinIO multiplied each request's bytes. And that a delay would reproduce the stall. With every request delayed by 0.5 s, no thread waited longer than 0.16 s.

## Narrower operand rows

From 2^26 nodes of a type, an entry's index and weight code exceeded 32 bits, so it took 40. But a row's weights span only a few octaves.
A row now has a base code, and only as many further bits as its range needs, in bit planes. Bytes per fetched entry, for a build's rows with widened indexes:

| Operand | Before, from 27 index bits | 27 bits | 28 | 31 |
| --- | --: | --: | --: | --: |
| Segments | 5.02 | 4.27 | 4.39 | 4.77 |
| Windows | 5.02 | 4.07 | 4.20 | 4.57 |
| Transitions to items | 5.04 | 4.12 | 4.22 | 4.60 |

The products are bit for bit the same, except with 25 or 26 index bits, whose weights were coarser. A term's time is equal within the noise, and packing an
entry takes 8 to 15 ns instead of 5 to 6. For the run above, that is about 65 of 665 GB, by calculation.

A replay of the references of 2.2M nodes, in 1,024 tasks on 70 workers, gave these fetched bytes per node, at 4.8 bytes per entry:

| Operand | Without the row cache | With 900 bytes per node in all caches | Unlimited |
| --- | --: | --: | --: |
| Segments | 2,572 | 2,111 | 1,947 |
| Windows | 1,331 | 1,110 | 1,109 |
| Transitions to items | 895 | 818 | 818 |
| Transitions to users | 168 | 163 | 163 |

**Wrong guess:** that the cache's table of 8 bytes per row, which is 2.3 GB for 290M nodes, needs a hash table instead. That would gain 5%.
But the transitions to users took the memory first and gain least, so PageRank now computes the item lists first.

Not built: bit packing for `split` (13 instead of 20 bytes per event, at the same CPU time, but it needs a codec per column; Zstandard gave 13 for 140 ns more),
and narrower row numbers and lengths in requests (an estimated 2.6% of the products' bytes). Larger gains need shorter segments or fewer terms, which change the lists.

## CPU

| Change | One partition of 290M nodes, on a busy Xeon | Before | After |
| --- | --- | --: | --: |
| Centroids are searched with 16-bit integers, in one kernel, and packed once per worker | µs per user; per item | 61; 7.5 | 32; 4.6 |
| IDs are numbered in a hash table with prefetching instead of Arrow's, and their hashes sorted in one pass | CPU-s of a first `merge` | 3.2 | 2.3 |
| A stage's digest takes one call per file | CPU-s of the controller, for 30,000 files | 0.52 | 0.06 |

Each is one run. No home cluster of 88,000 users changed, and 0.1% of the further codes did. We had expected the integer products alone to halve the time. With
a call per codebook they gave 25%, on an idle EPYC too, and about 15% with AVX2 on the Xeon, whose threads share cores.

# One server with 2.2B items

**Question.** Does the format of the serving files work with indexes above 2^31, how long does such a version take to load, and what does a request cost in tables that large?

## Method

`python -m benchmarks.large_version` writes a version without a build, starts a real cluster with one server and two request processes, and publishes it in the
controller's place. It has 2.2B integer IDs, 1M users with 128 items each, and a list of 48 entries for every 128th item. All entries are uniformly random, and every
seed has a list. The files have 31.8 GB, of which the 8.8 GB of item codes are zero and holes on the disk. So the load reads 23 GB, and downloads nothing.

The benchmark checks the last list, whose item has an index above 2^31, against the generator's IDs. It then checks a live seed, a new item, a hide and two deletions,
and sends 100,000 events on random items. Requests are open-loop, at 10,000/s for 8 s, for random users. The same benchmark with 4M items is the control.

The machine had 32 cores and a load average of 23 to 66 from other work, so times and latencies are upper bounds, and CPU times vary by a fifth.

## Results

All checks passed, and no request failed.

| | 4M items | 2.2B, first run | 2.2B, with huge pages for the blocked items |
| --- | --- | --- | --- |
| From the proposal to the publication, s | 4.5 | 20.6 | 24.1 |
| The main process's CPU for that, s | 7.5 | 107 | 114 |
| The server's memory after the load; after the events, GB | 1.7; 1.8 | 33.0; 34.1 | 33.2; 34.2 |
| A request's CPU before the first hide, µs | 69 | | 87 |
| A request's CPU in three steps after it, µs | 71, 69, 69 | 137, 122, 103 | 89, 106, 89 |
| Their p50, ms | 1.8, 1.7, 1.8 | 5.4, 5.3, 3.5 | 2.9, 3.9, 2.9 |
| Their p99, ms | 6.7, 4.7, 4.5 | **1,447**, 36, 12 | 9, 50, 10 |
| An event's CPU in the main process, µs | 5.9 | 18.5 | 19.0 |

The control's load time is from one run, and its other rows from a later one. Two more runs of it had 64 to 82 µs per request. A request's CPU includes HTTP and the sockets, in small batches.

The load moved 1.3 to 1.5 GB/s. Copying and verifying take 0.9 ns per byte, so 16 idle cores would need about 2 s, if the disk kept up. We did not separate the wait for
this shared virtual disk from the wait for cores.

## What it showed

| Finding | Measurement | Change |
| --- | --- | --- |
| Validation ran on one thread. | 2.5 CPU-s for 200M items, so about 27 s for these, which is more than the whole load now takes | Parts are checked on the load's threads. Both runs above have that. |
| After the first hide, each result reads a bit of the bitmap of blocked items, whose 275 MB were unallocated small pages. | [200 reads](../../experiments/blocked_bitmap_reads.py) took 91 to 107 µs in the first 5,000 requests, then 5 to 7. With huge pages they take 2 to 4. | The bitmap is allocated at the load, and counts in the version's size. |
| While a deletion left a count inexact, each log read scanned a bitmap of all items in the event loop. | Found by reading, not timed | The scan skips blocks of 32,768 items. |
| An event on a new random item costs 13 µs more, and 11 kB. | The last row, and the memory | None. It matches the first writes to the writer's two arrays by item, whose 6 bytes per item the declared memory reserves. They belong to the activity log's design. |

# memory9-1: merging a segment's activities exceeded the memory margin

Found by an independent model-run test of the servers (memory9-1), in a rerun of [serving-2](replay-exceeds-memory.md) on two cores.

**Symptom.** A server with 2 GiB was OOM-killed in 1 of 6 runs, while it replayed a merged segment for version 2 beside version 1.

**Cause.** `take_ordered_blocks` runs between two checks of the memory, which leave 128 MiB. It freed its input as it went, but the freed
arrays were below the mmap threshold, so they stayed resident in the heap while their copies got new pages. The test of serving-2 used
tracemalloc, which doesn't count that. A step also grew with the number of blocks: 1.6M rows for 100 blocks, instead of 256,000.

**Fix.** Quantiles of the offsets define steps of about 256,000 rows. A merge of several steps calls `malloc_trim` after each such number
of rows, both while it splits the blocks and while it merges them.

Samples of the server's anonymous memory every 20 ms, in six runs each, none of which had a kill:

| | Largest growth in `complete_offset` | Peak |
|---|---|---|
| Before | 230 to 335 MiB in five runs, 89 MiB in one | 1,043 to 1,248 MiB |
| After | 16 to 30 MiB | 985 to 1,050 MiB |

**Wrong guesses.** The fetch of a whole merged segment and `prepare_events` were suspected. The samples showed no such growth in them.

**Cost.** About 2 µs more per small chunk. Merging 6M rows takes 1.1 s, and took 1.3 s.

**Test.** `test_resident_memory_of_merging_many_blocks_stays_within_the_loading_margin` in tests/retrieval/test_activity_order.py.
Without the fix, its process grows by 272 MiB.

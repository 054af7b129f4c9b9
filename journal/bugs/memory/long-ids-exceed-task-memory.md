# Long IDs exceeded `build.task_memory`

Found by an independent model-run test of resource limits (damage-12), after a model's review of the journal (journal-24).

**Symptom.** With IDs of 250 bytes and a limit of 64 MiB, a worker grew by 411 MiB in `merge` and 250 MiB in `aggregate`.

**Cause.** Partitions assumed 320 bytes per event.

**Fix.** Each byte of an event's two IDs beyond 20 adds 4. A merge estimates the lengths from the segments' `decoded_size` and from the
last merge. The later stages use the exact mean of the graph's levels, so an incremental build has the partitions of one from the whole
log.

**Cost.** More partitions where memory sets their number: two UUIDs raise the estimate from 320 to 528 bytes. The first merge after an
upgrade doesn't know the stored IDs' lengths yet.

**Test.** tests/build/test_long_ids.py.

**Wrong guess.** That the stored files' sizes show the lengths. They are compressed, and gave 2 parts instead of 8.

**Second fix, for the later stages.** The worker still grew by 261 MiB, and by 243 MiB with IDs of 10 bytes. These are the peaks of one
task's NumPy arrays with 64 MiB and short IDs, in one run each:

| Stage | Cause | Fix | MiB before | MiB after |
| --- | --- | --- | --- | --- |
| `pagerank` | Lists are per node, but partitions followed only the events | Repeat `aggregate` and `index` with more partitions | 82 | 44 |
| `train` | At least 131,072 anchors, and by default 300,000 edges | One of each per 3 kB | 156 | 49 |
| `encode` | Both | Both | 101 | 38 |
| `tune-sample` | Up to 3M events | One per 700 bytes, fewer with long IDs | 356 | 18 |
| `tune-replay` | Also 20,000 queries, and four threads | One query per 40 kB, and one thread per 128 MiB | 372 | 48 |

The first three rows are for 1.6M events. Tuning's runs had 1.6M before and 800,000 after; its sample's size is the same for both now.
`quality` and `residuals` read their samples in blocks, and a trial runs PageRank only if its edges fit. The reported case now grows by
117 MiB in the merge, and by 140 MiB once two stages run at once.

**Cost.** A sparse graph repeats two stages, about a fifth of a build. Below 860 MiB the encoder trains on fewer edges, and below 2 GiB
or with long IDs, tuning has a smaller sample. The effect on recall was not measured.

**Wrong guess.** That a trial's 69 MiB came from its four threads. It took as much with one: the cause was PageRank on the whole sample.

**Failed attempt.** Reading the log in groups of 2 MiB instead of 16 gave 118 MiB in the merge, so it was reverted. Two earlier runs of it
timed out on an overloaded machine.

**What remained.** The cause of the merge's 117 MiB was unknown. Without a log, that task's NumPy and Arrow arrays peak at 40 MiB together.
Some sizes are also fixed. The log reader decodes groups of 16 MiB and fetches the next one meanwhile, and a task holds all
codebooks, up to 64 MB. tests/build/test_task_memory.py has the passing cases.

**A later review** changed nothing. In process, two merges of 2,000 events added 10 MiB, or 24 in a first run, so loading kernels doesn't
explain the 117 MiB. Smaller groups would pass the expected failure, but as measured above they don't lower the peak.

**Third fix.** The cause was the worker's allocator, which never unmaps a freed block during a build. Below a `build.task_memory` of 1 GiB, it now unmaps those
of 256 KiB or more, and the reader's groups have at most 1/32 of the limit. In one run each with 64 MiB, the worker grew in the merge by 203 MiB before,
by 71 with the first change, and by 66 with both (56 in a second run). In `aggregate`, it grew by 184 and then 49.

**Cost.** That build took 22 s instead of 11 to reach `index`. Builds with the default limit are unchanged.

**Still open.** An unmerged segment's slots are decoded whole, and a task holds all codebooks. The retained memory at 1 GiB or more was not measured.
tests/log/test_cut_memory.py has an expected failure for the segment, and tests/build/test_worker_allocator.py tests the allocator.

**At the reference load.** `benchmarks.build_memory` gives each stage as many events as a task may hold with the default of 2 GiB. The peaks, in one run:
`index` 87%, `merge` 78%, `aggregate` 60%, `sample` 54%, the ID table of 7.8M UUIDs 50%, `item-edges` 39%, and all others at most 20%. `train` had a
small graph's records there. `encode` had been one task per slot, and is now one per partition. A worker's tasks share one copy of the codebooks and
of the default encoder. The unmerged segment remains: its block has one checksum, so it must be fetched whole.
With [our own hash table of IDs](../../decisions/build/large-build-costs.md#cpu), `index` takes 55% and `merge` 45%, so `aggregate` is the largest.

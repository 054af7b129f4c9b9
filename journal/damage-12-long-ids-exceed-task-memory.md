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

**Result.** In one run of the same case, the worker grew by 127 MiB up to `aggregate`, where the report has 51 to 58 MiB with short IDs.
It reached 262 MiB while `lists` and `quality` ran beside the training. The causes of both excesses were not determined.

**Still open.** A repetition gave 123 and 261 MiB. With IDs of 10 bytes it gave 59 and 243 MiB, so the later excess hardly depends on
the IDs. In a small build with 4 MiB, the arrays of `train`, `quality` and `encode` exceed the limit with either length, and those of
`pagerank` and `lists` with short IDs. tests/build/test_task_memory.py has the expected failure. No fix was tried.

# Idle workers in a build of 150M nodes

## Problem

With threaded transfers, 48 workers of 4 cores built 150M nodes in 378 s. Besides the bytes, the attempts' log and the machines' counters showed five
losses. **None of the remedies was measured by itself,** because one machine doesn't reproduce them.

| Loss | Seconds | Cause | Remedy |
| --- | --: | --- | --- |
| `split` was 80% idle | 75 | Each task read one slot of every imported segment, about 200 KB. The object store's machines exchanged 117 GB to deliver 17 GB, and were 58% busy. | A task reads several slots of one run of segments: here 8 slots of a bundle. |
| `encode` ended at twice its median worker's time | 27 | 256 tasks on 192 threads, because an ID table covers whole slots | One task per partition. The ID tables have their own stages, beside `clusters`. |
| All workers waited for training | 16 | `records` has 0.8 s of CPU time per task, but took 28 s: each of its consecutive reads waited behind those of `pagerank`. `train` shared its worker with every other single task. | `records` runs before `pagerank`. From 16 workers, a stage's only task gets a worker for itself. Model pieces download concurrently. |
| Tails | 2 to 4 per stage, and 13 in `item-edges` | A slow machine's last four tasks took 1.5 times the median, which is just when a duplicate starts. A task alone on a worker took 5 to 7 s, against a median of 20. | An idle worker duplicates the attempt that is expected to end last, by its worker's own durations. |
| Transfers took about 8 ns per byte in the workers, and as much in the tunnel | | Presumably one packet for each TLS record of 16 KiB, with a tunnel whose cost is per packet | `TCP_CORK` during a message. On loopback with that MTU, the mean packet grew from 22 or 23 KB to 43 or 44 KB, with the same CPU time (three runs each). |

**Wrong guess:** that `split` lacked tasks. More tasks per slot would have sent the same small requests.

## Result

With these, [single copies](single-copies.md), [the row cache](row-cache.md) and faster kernels, the same build took **220 s** in one run, of which a new attribute took 14.
**The target of 150 s is missed,** and so is twice the stages' limits, which sum to 69 s. Tasks moved about 890 GB.

| Stage | Seconds before | After | GB before | After |
| --- | --: | --: | --: | --: |
| `split` and `merge` | 97 | 41 | 74 | 51 |
| `aggregate`, `index` and `sample` | 49 | 23 | 236 | 89 |
| `item-edges` | 74 | 41 | 478 | 338 |
| `user-edges` | 24 | 17 | 179 | 142 |
| `pagerank`, the users' lists and training | 62 | 40 | 267 | 192 |
| `encode` | 53 | 22 | 54 | 38 |
| The last stages | 11 | 13 | 19 | 33 |

## Open

- **The controller dispatches 170 tasks a second,** so every stage of 512 tasks takes 3 s. The cost is spread over Dask's whole path. The attribute, ID and cluster
  stages now run in 128 batches, which should save about 10 s and was not measured. Running the attribute stages beside the joins was rejected, because their reads would wait as those of `records` did.
- The three products take 92 s for 665 GB. Their workers are about 70% busy, mostly with transfers and the tunnel, and `TCP_CORK` brought no visible gain per byte.
- `split` is still 65% idle.

# Stored aggregates and the event budget

## Problem

Release 0.4.0 read and sorted the whole log in every build, and with more partitions than slots it read each slot up to 32
times. At 40B events a day, its own planner found no layout that builds seven days within an hour. The default history is
unlimited, so the 4-hour deadline would fail within a week.

All figures are single runs in one process on a busy machine, in CPU time. [The manual](../../../docs/history.md) has the rule.

## What to store

A prototype compared the options before this work:

| Option | Result |
| --- | --- |
| Truncated sums per user and item | Differed from a build from scratch on all of 1,000 seeds, and a retry needs a duplicate index |
| A duplicate index of fingerprints | 29 TB at full size, derived |
| Immutable daily runs, pruned by age | 6.2 times the bytes of one merged run |
| **The distinct events below a cost that never decreases** | Exact. A copy meets its original, or is evicted like it. |

The files take 7.7 bytes per event with short integer IDs. A merge costs 0.28 µs per stored event and 0.19 µs more per new
row, which is 19% of the builds below. Vocabularies are united by the hash table that encodes new rows, and filters are
NumPy masks. The prototype's fused kernel was no faster in its own measurements (0.27 µs without the fold), so only
the merge order, the levels and the pair numbers are kernels.

A first build pays for the extra file. On 16M events, alternately: 7.4 and 5.9 s for the old `aggregate` stage, against 8.3
and 9.9 s for `merge` and `aggregate`, in builds of 43 to 49 s. `Recommender.fit` takes the same path, so there is only one.

## Decisions beyond the prototype

- **The margin counts events, not cost.** The prototype stored 1.4 times the lowest limit so far, and needed that limit as
  an input for equality. If traffic stops, all costs grow, and such a graph shrinks toward nothing. We store 1.5 times the
  budget, and reread the log when the stored events no longer exceed the budget. Equality then needs no further input. The
  price is a reread after the count below the limit has fallen by a third.
- **A level can be split.** Costs are counted in 8 levels per doubling. In a log without timestamps, every user's first 8 events
  share one level, so whole levels give either too many events or none. Each partition keeps a share of the last level,
  by the low bits of the users' hashes. The high bits would put all kept users in one shard.
- **Rereading uses the same merge.** It is idempotent and ignores order, so a part only records up to which offset it may lack
  events. Rounds of one budget's rows, newest first, bound the memory and lower the limit early. A deadline just ends the loop.
  A raised limit marks the parts as unread and keeps their events.
- **The controller decides that a part is lost,** from listings, and from checksums after a failed attempt. If a task
  did, one worker that is cut off from its peers could discard everything.
- **Aggregates belong to a published version.** So all stored events precede the published cut, which the window rule needs,
  and the cleanup of versions erases deleted users. A failed build loses its merge.
- **Row checksums start at a segment's first merge,** which keeps hashing out of the commit. Until then, and for segments
  of earlier releases, the build computes the checksum and stores it with the aggregates.
- **A changed window rereads, even a shorter one.** Finer epochs lower some ranks, so evicted events may be needed.
- **An index overflow lowers the budget and repeats two stages.** Removing exactly the longest-idle items would need another
  shuffle from the items to the users. The simple rule also costs active users their old events.
- **The default budget falls by at most a tenth per build.** Nodes leave the member list when they stop cleanly, so a build
  during a restart would otherwise evict most of the aggregates.

`tests/controller/test_aggregates.py` compares 640 incremental updates with plain Python over the whole log. They mix retries,
late, unknown and future timestamps, deletions, merges, clocks that go back, lost parts, and changes of the weights, window,
lifetimes, budget and part count. It detected all of five injected defects: no deletion, no expiry, no reread, ranks that
ignore epochs, and repartitioning that forgets the unread offset. Another 300 seeds passed once.

## Results

[The benchmarks](../../../docs/quality.md#history) have the 90-day run and the recall. For release 0.4.0 we ran only its aggregation
function, on 4 of that log's 256 slots (23M rows): 0.34 to 0.64 µs per row, or 500 to 920 s for the log. That is a lower
bound without decoding and all later stages. Its graph would have about 550M pairs, for which the machine had no disk.
A later whole build (`experiments/full_log_build.py`) took 1,234 s, on a machine where day 30 took 139 s and day 90 took 173 s.
That ratio of 1.25 misses the target of 1.2. Day 90 has 28% more items, but `merge`, whose input grew by 3%, also took 19% longer,
so most of it is probably the virtual machine's speed.

**Deadline control.** The stages after the merge, on day 10 of that log:

| `budget_scale` | Events | CPU-s |
| --- | --: | --: |
| 1, before and after the others | 49.6M | 81, 95 |
| 0.5 | 24.8M | 48 |
| 0.1 | 15.9M, the last day | 30 |

The lowest setting saves 63 to 68%, where [the sampling budgets alone](deadline-control.md) saved 27%. The controller still
assumes a fixed share of a half, because a log of one day has no events to evict.

**A stalled disk.** The quarantine excludes only a minority, which with two workers is nobody, so each copy to a frozen disk waited
for its timeout: 389 s for a build of 3 s. Two workers can't outvote each other, but a worker can probe its own disk. With
`fsfreeze` on one of two workers just before the build, it now takes 8 s, of which 5 are the detection.

## The checkpoint

Without one, the loss of both copies of one part rereads that part's whole history. `experiments/lost_aggregates.py`, with 36M
events in 90 days, a budget of 1.5M, two local workers and SeaweedFS: an incremental build takes 7.2 and 8.2 s, one from the
checkpoint 7.8 and 8.0 s, and one from the log 15.8 s.

- **It replaces all parts, not only the lost ones.** It is then just an older build's aggregates, so deletions, retractions and
  changed settings need no new rule. The property test now also continues from random earlier aggregates. Restoring single parts
  would need a second offset and a limit per part.
- **Transfers are requests to the workers' file services, not a build stage.** A stage would hold threads and delay the next build
  while S3 stalls. The controller could copy the files itself, but at full size they have 1.7 TB.
- **etcd names it.** After `coengage recover`, the archive may hold a checkpoint of offsets that the log reuses. The sweep deletes it.
- **An erasure pass deletes an older checkpoint, without waiting for its replacement.** A failing upload then can't delay a deletion.
  In the same run, with `erasure_period = "120s"`, 100 users left the 211 MB archive and the checkpoint 114 s after their deletion.

## Not done

- Every build rewrites all aggregates. They are 12% of a worker's planned writes at full size: see [worker-writes.md](worker-writes.md).
- A checkpoint with a damaged byte is found only when a build loads it. The hourly sweep compares sizes.

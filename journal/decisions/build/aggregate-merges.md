# The cost of `merge` and `aggregate`

[The build's kernels](build-kernels.md) continue this entry.

## Problem

On a partition of the reference load, `merge` and `aggregate` took about 1,280 CPU-ns per event, a third of a steady-state build. Such a partition
has 0.74 distinct items per pair of a user and an item. Its vocabulary is then nearly as long as its events, and every access misses the cache.

## Options

**Keyed events:** store a 64-bit item key per event, and fold each user in one kernel. A prototype took 180 ns for both stages and the
item sums, with the same histories. But it omitted skews, epochs, values, deletions and the dictionary of IDs. That dictionary would be a second
stored structure in the item partitions. It must give colliding hashes distinct keys, forget IDs whose last event has left, enter checkpoints,
and be joined again for tuning's sample. Files would grow by 30% with integer IDs.

**The same format, with better loops.** A profile showed that half of `merge` was no cache miss of the design: it put all stored IDs into Arrow's
hash table and sorted them again, although both vocabularies are sorted. We built this first, because it needs no migration.

| Change | Profile samples before and after, in a build of 51M events |
| --- | --- |
| Vocabularies merge linearly, and entries in one kernel that hashes a pair only to break a tie | About 400 to 60, in `merge` |
| Bit packing measures a block with vectorized loops, and joins neighbors before its serial loop | 116 to 42 in `merge`, 95 to 37 in `aggregate`, 70 to 43 in `sample` |
| One prefetching gather for 32-bit indexes | 178 to 82 in `sample` |
| Sums by item in one pass for all columns, instead of one `bincount` each | **None:** 96 to 98 in `aggregate` |

A sample is about 0.4 ns per event, and these runs are single and noisy. The sums were kept, because `index` and the level counts share the function.

40% of a reference partition (7.2M events), in CPU-ns per event. Three alternating processes, with two timed calls each:

| Stage | Release 0.5.1 | After |
| --- | --- | --- |
| `merge` | 757, 691, 651, 653, 702, 811 | 313, 244, 209, 179, 262, 244 |
| `aggregate` | 572, 664, 536, 572, 493, 666 | 459, 398, 339, 358, 394, 307 |

The merged files have the same checksum, and so do a whole build's serving files. `aggregate` also differs by the shorter history rows and the seed rates.

## What failed

- `np.minimum.at` became 20 times slower after a refactoring, for a reason that we did not find, and took a quarter of `aggregate`. It is now a kernel.
- numba reports `Type of variable cannot be determined`, without a line, for an assignment expression in a condition.

## What remains

Both stages together take about 620 ns, against the prototype's 180. The profile is now flat: writing, packing, unpacking and hashing the vocabulary
are a third of `aggregate`, and no other line has over 5%. So the rest needs keyed events, which are not built.

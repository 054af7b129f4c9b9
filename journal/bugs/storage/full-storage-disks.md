# Recovery from full storage disks

## Problem

In the [full load run](../../measurements/cluster/full-load.md), an import without a controller filled the storage disks. After a controller started,
merges failed for over 3 minutes. Our guess was that abandoned merge outputs held the space, because they were kept for 180 s.

`python -m tests.faults.full_disk` reproduces it on three file systems of 3 GiB, with the default reserves. The guess was
not the main cause: the failure appeared without any abandoned output, and ended with the first build.

## Causes and changes

1. **The cut pinned the backlog.** A new controller builds at once, and its cut pins all unmerged segments. Merges then
   write their outputs and free nothing, until their margin is gone. Ingest was refused for the whole build.
   A build now waits until a majority has free space for half of its unmerged bytes (`log/merge_space.py`), and removes
   the pin of an interrupted build meanwhile. It proceeds after 30 s without progress, or 10 minutes, because retention
   needs a published version. With enough space, it costs one listing per node.
2. **Abandoned outputs** did hold 258 MiB of the 512 for 180 s when we killed the controller during its merges. Garbage
   collection now ends the epoch of any merged file that this controller has not requested.
3. **The limits on ingest came from the controller's status**, so without one they never applied: neither the 3 GiB of
   unmerged backfill nor the 200,000 segments that protect etcd's quota. Servers now count the segments in etcd, and add the
   commits since the last status to its backlog. The benchmark's disks fill below that limit, so only tests cover this.
4. **Concurrent writes passed the same check for free space**, and took 6 MiB of etcd's reserve. Running writes now count.
5. **Repairs of unmerged segments could use the margin of merges.** We found that by reading the code. They now stop where ingest does.

One run each on 4 cores. Times count from the first controller's restart.

| Scenario | Code | Space is freed after | Failed merges | Least free space, MiB | First version after |
| --- | --- | --: | --: | --: | --: |
| The controller returns | 0.3.0 | 118 s | 21 | 506 | 114 s |
| | Now | 8 s | 0 | 973 | 105 s |
| It is paused for 8 s during its first merges, then killed | 0.3.0 | 165 s | 155 | 558 | 171 s |
| | Now | 23 s | 0 | 767 | Not awaited |

The first pair shows the gain of change 1. In the second, change 2 returned the 258 MiB after 19 s instead of about 200.
The new code happened to stop the import 1.7 MB before the limit, so it accepted small batches before any space was freed.

## Not built

- **Not merging pinned segments.** It avoids holding both forms, but consecutive builds would keep them unmerged forever.
- **Always merging the backlog before a cut.** It delays every build after an import, and an overdue one after a long outage.
- **Builds that follow a merge to its output.** Workers would need the catalog, and a cut would no longer be a fixed input.

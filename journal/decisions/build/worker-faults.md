# Slow, lost and full workers

Superseded in part by [one copy of intermediate files](single-copies.md).

## Problem

One worker that is killed, paused or ten times slower may add at most 25% to a build. A pause added 37% at 1M nodes
([build-partitions.md](build-partitions.md)). Losing a tenth of the workers failed the build, and the files of an
interrupted build filled a 25 GB disk.

## One faulty worker

A task received its list of peers when it started. So until it ended, each of its writes to a paused worker waited for a
hedge, and reads from a slow worker, which still makes progress, were never hedged. Those reads delay all tasks, so the
median rises and the slow worker's own tasks don't stand out. Now:

- The controller pushes the set of healthy workers, and pending transfers leave a removed worker at once.
- Each heartbeat names the peers for which that worker waited far longer than for the others, with their rates.
  Release 0.6.0 replaced these reports: [each worker avoids a slow peer by itself](build-transfers.md).
- A quarantined worker still gets tasks, but no stage waits for them. It is released when they finish in time, instead of
  after a minute.
- The remaining attempts of a finished stage stop at their next transfer.

**CPU-bound.** 1M nodes, 8 workers of one thread on 8 cores of a busy machine, the fault from `item-edges` on
(`python -m benchmarks.build --nodes 1000000 --workers 8 --threads 1 --no-tune --fault slow --fault pause --fault kill`).
Faults alternate within a row, but the rows ran one after the other, and their stages differ too.

| Seconds, and the median's increase | No fault | Slow | Paused | Killed |
| --- | --- | --- | --- | --- |
| Before (7e1c72a) | 19.4, 18.3, 19.3 | 20.7, 20.2, 22.4: +7% | 21.4, 25.6, 25.2: +31% | not run |
| After | 24.2, 18.3, 20.8 | 21.8, 20.8, 23.7: +5% | 22.6, 22.5, 22.8: +9% | 22.6, 19.4, 22.6: +9% |

The noise is large: against the faultless build of the same round, the worst increase is 23% after and 40% before.
Detecting a pause takes about 1.7 s of `item-edges`.

**Network-bound,** as a 50M-node build is. We emulated that with 150,000 nodes in 64 partitions on 16 workers of one
thread, and a file service patched to sleep so that it moves 5 MB/s (`experiments/throttled_workers`). Each row has one
output checksum.

| Seconds | No fault | Slow | Paused | Killed |
| --- | --- | --- | --- | --- |
| Peer reports ignored | 94.0 | 136.8: +46% | 105.2: +12% | not run |
| Reports that also time uploads | 112.8 | 138.0 | 131.2 | 117.0 |
| **Reports that time only reads** | 96.3, 101.3, 98.5 | 114.8, 108.7, 110.6: +12% | 99.7, 102.8, 97.7: +1% | 99.2, 104.4, 100.3: +2% |

In both settings the supervisor restarts a killed worker within seconds, and a paused one stays paused.

**50M nodes on 16 separate workers** of 4 cores, one run each: killed 203 s, paused 191 s and slow 186 s, with identical
output. A warm faultless build took 175 s on 16 other machines, and the cold first build 199 s on the same ones.

### What failed

The CPU-bound runs showed none of these.

1. **Reports of waiting time alone** quarantined a healthy worker about once a second. On a saturated network some peer
   always has the longest queue. A busy peer sends at full rate and a slow one does not, so reports now carry rates.
2. **Uploads counted as waiting, but their bytes were not counted.** About 15 wrong quarantines made a faultless build 20%
   slower (one run each). The first faultless build after the fix had two.
3. **Release after one timely task.** A worker that sends slowly still finishes its own tasks in time, so it was released
   again and again. Each release now needs 8 more timely tasks than the last. A stage with a single task has no median,
   and gets a duplicate after 5 s instead of 20.

## Losing both copies of a file

With a tenth of the workers go 1% of the files. We considered recomputing them from their tasks (lineage). But every
shuffle is all-to-all, and intermediate files are deleted after their last reader, so one lost file needs whole earlier
stages again. `experiments/lineage_cost.py` traces a build of 1M nodes in 256 partitions, and counts the CPU time that
lineage would repeat. We did not build it.

| Loss at the start of | index | sample | item-edges | user-edges | pagerank | later stages |
| --- | --: | --: | --: | --: | --: | --: |
| Share of the finished work | 3% | 56% | 64% | 62% | 94% | 62 to 68% |

A restart repeats 100%, so it **is worse, by about a third of the work done so far**. We chose it anyway. Lineage would
need it as a fallback, because a recomputed file can differ in rounding on another CPU or with a custom encoder. Keeping
the intermediate files would make lineage cheap, but disk is the tighter limit. Fixed pairs of workers would make a
double loss rarer, but would send all of a failed worker's reads to one peer.

The executor knows every undeleted file's holders. While a file has no responsive holder, no task starts. After a quarter
of the build's time so far (3 to 60 s), the build restarts from a new cut, at most twice. A loss during publication used to
fail the request, with a retry 2 s later. It now restarts the build too, once the publisher has rejected the version and a
serving file has no responsive holder. The controller can't decide earlier, because servers may have prefetched the file.
With two of three workers paused, that takes about 30 s: a read timeout of 10 s, and 20 s of failed loads. A published version without worker copies loads from the shard's other servers,
and starts a build if there are none.

## Disk

At 1M nodes, a version has 369 MiB of serving files and 1,395 MiB that only `coengage export` reads, before copies. The
controller now deletes interrupted builds before it builds, and on workers that return during a build. It also deletes
the copies that no manifest lists, such as downloads and the outputs of duplicates. A worker whose free space falls below
half of its export files of one version loses those, oldest version first.

Consecutive builds of 1M nodes on 4 workers, with the free space computed from a quota:

| Quota | Peak of the fullest worker, MiB | Result |
| --- | --: | --- |
| None | 3,040 | 1,879 MiB between builds |
| None, controller killed during the build | 3,050 | Published |
| 85% of that peak | 2,578 | Two of two published, without the previous version's export files |
| 65% | 1,976 | Two of two published; the current version's export files went too |
| 30%, then 65% | | Failed with `disk is full`; the retry published 34 s after the change |

That eviction deleted both copies of a file when all workers were equally full, so exports failed although half of the space
would have sufficed. It now goes in steps, until the worker is above the threshold: second copies, first copies that another
responsive worker still holds, and last copies. The current version comes last, also after a rollback. Its last copies can
still go, because the freshness deadline matters more than an export; `export` then says so, and works after the next
build. The table predates this, and the steps are tested only with reported free space, not with full disks.
Later, the [redundant copies went at the start of every build](../../measurements/log/disk-use.md), which left only the last step.

A resumed worker completed its pending uploads into a build that had been deleted meanwhile. The file service now
cancels and refuses uploads under a deleted prefix.

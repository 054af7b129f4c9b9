# Disk use

## Problem

A local cluster of 10M nodes took 69 GB after two builds, although a version's serving files have 2.7 GB. We suspected
intermediate build files.

## Accounting

`python -m journal.experiments.disk_use` builds 1M nodes three times on 4 workers, with 2 shards of 2 replicas. In 0.3.0:

| Files | One copy, MB | Copies between builds | MB between builds | MB at the third build's peak |
| --- | --: | --- | --: | --: |
| Export files on workers: PageRank neighbors 58%, edges 32%, embeddings 9% | 1,544 | 2 versions x 2 | 6,178 | About 9,000 |
| Serving files on workers | 396 | 2 versions x 2 | 1,583 | About 2,300 |
| Intermediate files and downloads on workers | | None | 0 | About 1,100 |
| Serving files on servers | 420 | 2 versions x 2 replicas | 1,681 | 2,434 |
| The merged log | 108 | 3 | 324 | 324 |
| etcd's preallocated WAL | 128 | 3 | 384 | 384 |

The guess was wrong: no intermediate file lingers, and they are 7% of the peak. Nothing leaks either: the totals after the
second and third builds are equal. The files that only `coengage export` reads after a build are 61%. The capacity model gives
11 GB of them at 10M nodes, so four copies explain 45 of the 69 GB, and eight copies of the serving files most of the rest.
A build right after an import also pins the unmerged log, here 1,228 MB.

## Change

Export files are the inputs of later stages, so a running build needs two copies. Afterward, the second copy only lets an export
survive the loss of a worker, and the remedy for that loss is a build. So it is now deleted when a newer build starts.
That also replaced the three steps of [eviction](../../decisions/build/worker-faults.md#disk) by one. `build.exportable_versions` drops the last copy too.

One run each on 4 cores of a busy machine:

| Code | Peak, MB | Of it on workers | Between builds, MB | Of it on workers | Second and third build, s |
| --- | --: | --: | --: | --: | --- |
| 0.3.0 | 15,564 | 12,419 | 10,154 | 7,761 | 47, 41 |
| Now | 12,506 | 9,364 | 8,607 | 6,217 | 44, 47 |
| `exportable_versions = 0` | 9,364 | 6,222 | 3,973 | 1,583 | 48, 46 |

The default stays 2. With 1, a publication breaks a running export, and the version that a rollback restores can't be exported.

`coengage plan` assumed six copies of everything and no intermediate files, and its sizes are fitted to graphs of 2M nodes or
more, whose lists are shorter. It now counts four copies of the export files, adds 30%, and sizes disks for at least 2M nodes.

## Not built

- **Bit-packed lists.** An entry has a 32-bit index and a 16-bit score. We estimate a saving of a third at 10M nodes, but a fifth
  at 2.9B. Training and exports read single rows, so the existing block packing doesn't fit: it needs new kernels and a new format.
- **One copy of the current version's export files.** It saves another 1,544 MB between builds and nothing at the peak, which
  sizes the disks. One absent worker would fail every export.

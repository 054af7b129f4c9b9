# Converting the serving files of earlier releases

## Problem

Format 7 changes the lists, the histories and the IDs, and an upgraded cluster must serve its last version until the next build. The first conversion ran when a
process opened the files. So the main process and each request process held a private copy of nearly the whole graph, outside the declared memory.

## Options

| Option | Cost |
| --- | --- |
| Kernels that read both formats | Branches in every request, and the old formats stay in the source for good |
| Converting in each process | The graph's size times the process count |
| Converting into the image | The image's size is unknown until all files are converted, and the image could no longer restore the files on disk |
| **Converting on the server's disk, before the image** | The files twice on disk, until that version is deleted |

A manifest now names its files' format version. Without that, a server writes converted files beside the originals, one at a time, and loads them like any others.
Peers still fetch the originals. If the disk is full, it falls back to the conversion in each process, which `Recommender.load` uses too.

## Check

[upgrade_serving_files.py](../../experiments/upgrade_serving_files.py) lets a release build 24,186 events in a cluster of two shards, and save a model. It then
starts this release on the same directory, and compares 200 users' responses of 1,000 items. The first two releases had `replicated_memory = "200KiB"`, so that their lists were sharded.

| Written by | Same version | Equal item sets: cluster, model | Overlap of the top 20: cluster, model | Events in the next build |
| --- | --- | --- | --- | --- |
| 0.5.1 (53f2f02) | Yes | 200, 200 | 100%, 100% | All |
| 0.5.0 (304adf9) | Yes | 200, 200 | 100%, 100% | All |
| 0.4.0 (c804958) | Yes | 200, 200 | 95.6%, 95.6% | All |

The last row's difference predates this format: on that model, the top 20 equal those of 0.5.1 for every user.

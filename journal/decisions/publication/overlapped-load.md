# Copying files during the download

**Problem.** At 150M nodes, a server downloaded 8.3 GB in a median of 31 s. It then verified and copied the files for 16 s, on one of its 6 cores, while 82% of them were idle.
Files that it had prefetched were read twice: once for their checksum, and once for the copy.

## Options

Copying 2 GiB from the page cache into an image, with a checksum. Two runs each, on a shared machine.

| Seconds | 1 thread | 6 threads | 6 threads, without huge pages |
| --- | --- | --- | --- |
| `read`, then `pwrite`, as before | 4.9, 5.4 | 0.48, 0.32 | 1.58, 1.66 |
| **`readinto` a mapping of the image** | 1.0, 0.5 | 0.31, 0.21 | 0.72, 0.79 |

The first cell ran first in each round, and probably paid for memory that the virtual machine had returned to its host: without huge pages, it took 1.8 and 1.3 s.
Threads don't help `pwrite` without huge pages, presumably because it locks the whole image.

## Design

A file is copied as soon as it is on the disk, and its only checksum is that of the image's own bytes. A mismatch starts its download.
An idle server uses all cores, up to 16. A busy one keeps its [measured limit](publication-latency.md).

[load_time.py](../../experiments/load_time.py) loads 2 GiB on 6 cores, from an emulated link of 383 MB/s. The runs alternated, at a load average of about 40.

| Seconds | Limit | Before | After |
| --- | --- | --- | --- |
| With downloads | 5.6 | 9.5, 10.0, 9.7 | 5.7, 5.6, 5.6 |
| Prefetched | | 1.6, 2.9, 5.9 | 1.0, 1.6, 1.5 |

**Not changed.** Validation still runs on one thread after the copy, and took 3 s of that publication. The replay follows it, because it needs the ID tables.
A busy server still limits its downloads to 15 MB/s per core. Separate machines were not measured again. [Later changes](server-downloads.md) replace that limit.

# Serving from a sealed copy

**Problem.** Servers mapped their files, so a write to a file reached responses until a check of modification times
noticed it, up to 2 s later. A truncation could end a process with SIGBUS, and an evicted page was read again unverified.

## Options

| Option | Verdict |
| --- | --- |
| A read-only mode, or file leases | A mode doesn't stop root, and neither covers a page that is read again from a bad disk. Not built. |
| A checksum for each row, verified at each read | It adds bytes and work to the hot path. Not built. |
| A private copy in each process | Memory grows with the process count. Not built. |
| One `memfd`, verified while it is filled, then sealed | Chosen. No process can write to it. It is [truncated](../publication/publication-latency.md) only after its last use. |

One run of a scratch script loaded 1 GiB in 16 cached files, each way in turn, three times, on 3 cores that also ran a
cluster. Random reads are NumPy's `take` of 256 bytes at a time, in CPU time.

| Mapping | CPU s to copy | Wall s to copy | CPU s to touch, per process | Page tables, per process | ns per random read |
| --- | --- | --- | --- | --- | --- |
| Files, as before | 0 | 0 | 0.01, 0.06, 0.05 | up to 960 kB | 20.8, 26.5, 22.4 |
| Image, 4 KiB pages | 1.1, 1.5, 1.4 | 1.1, 1.1, 1.6 | 0.17, 0.23, 0.19 | 2,048 kB | 32.2, 27.9, 32.7 |
| Image, huge pages (chosen) | 2.9, 3.5, 4.1 | 2.5, 2.6, 2.6 | 0.01 | 0 kB | 17.3, 19.7, 15.7 |

The files' pages are dropped from the page cache after the copy (`fincore` showed 0 for the file that we checked), so a
server still holds one copy. But it can't be evicted: a shard that doesn't fit is now refused, where it used to page.

- **Wrong guess:** that a plain copy would read as fast as the files. This file system already gave some of the page cache
  huge pages, so the plain image was slower.
- Shared memory gets no huge pages by default. `MADV_COLLAPSE` (Linux 6.1) overrides that, if every process maps the image
  at a multiple of 2 MiB. Older kernels get the second row.
- We collapse [32 MiB at a time](../../measurements/cluster/cluster-size.md#degraded-responses-while-servers-load) after touching it, and then copy.
- A server now restores a damaged file from its image, and keeps serving. So the two tests of a lost shard also restart
  the servers: their memory is a copy.

`Recommender` still maps its directory's files.

# Log segments and compaction

**Problem.** A tailer reads a few slots of many small segments five times a second. A build reads one slot of the whole
log in each of 256 tasks. The log should take 12 bytes per event, and every read must be verified.

## Format

A segment is 1, 16 or 256 blocks, by its row count. The descriptor in etcd holds each block's end and checksum (8 bytes
per block). An index inside the file would cost every tailer a second round trip.

One block of a 5M-event segment, with 25M skewed users and items as decimal IDs
(`python -m journal.experiments.segment_encodings`, one run):

| Encoding | Bytes per event | Write, ns | Read, ns |
| --- | --- | --- | --- |
| Arrow | 51.2 | 4 | 1 |
| Arrow, zstd | 14.6 | 160 | 201 |
| Parquet defaults, zstd | 14.1 | 447 | 186 |
| **Parquet, delta lengths and timestamps, zstd level 1** | 9.7 | 287 | 135 |
| Parquet, byte-split timestamps | 9.9 | 288 | 144 |
| Byte-split at zstd level 9 | 9.9 | 1,084 | 163 |
| Byte-split, sorted by user | 11.8 | 606 | 140 |

Writers use plain Arrow, with the offset and time in the descriptor (36 bytes per event). Merges use the bold row. I
expected sorting by user to help. It costs 2 bytes: few users repeat within a segment, and the offsets and times lose
their order. Random IDs such as UUIDs can't reach 12 bytes in any encoding.

## Safety

- A file's name holds its epoch and the revision of the epoch's key, and the commit compares that revision. One rule
  then gives idempotent retries, and tells garbage collection which single uncommitted name per epoch is still alive.
  Ending epochs at every collection would have interrupted writers whenever compaction replaced their files. Merges
  commit the same way.
- A writer ends its epoch after any failure. Otherwise a delayed "hide" could follow an acknowledged "unhide".
- A cut pins all files, reads the catalog, and then narrows the pin to its names. Compaction continues during a build.
- Directives are rows of their own segments, so they share commit, repair, compaction and backup. As etcd keys, they
  would have grown etcd with every deleted user.

Seven mutations of the commit condition, epoch names, pin, majority, tailer offset filter, poll counter and relay fence
each failed at least one test in `tests/log`.

## Compaction

Storage nodes merge, 16 slots at a time; the controller only plans and commits. New segments are merged at 192 MiB or
after a minute. Merged segments are merged again only if the result is 8 times its largest input, or final (96 MiB).

A merge costs about 0.5 CPU-µs per event, 40% of it in the kernel. So 463,000 events/s take a quarter of a core.

**Failure.** At first nothing slowed an import. On separate machines, one of 6M events/s outran the merges, and filled
the disks at 31 bytes per event. Merges were then refused too, so the log could not shrink. Three changes followed:
- New events are refused at twice the reserved disk space, and merges and repairs only at the reserved space.
- Backfill is delayed above 1.5 GiB of unmerged segments, and refused above 3 GiB. Live events are never delayed.
- Import segments have 256 blocks. With 16, a build of 256 tasks read each unmerged byte 16 times.

Compressing at write time was not built. An import batch has about 800 rows per slot, where Parquet's cost per block
should dominate, and every merge would have to decode it again.

`python -m benchmarks.log_compaction`, 160M events, single runs on a busy machine with one disk:

| | Written, events/s | Merged, events/s | Peak backlog | Peak storage process | Read by 256 tasks |
| --- | --- | --- | --- | --- | --- |
| Before, 1 writer | 1.84M | 1.60M | 38M events | 529 MiB | 174 CPU-ns per event |
| After, 4 writers, a pass every 0.5 s under backlog | 2.41M | 2.14M | 44M events | 591 MiB | 177 CPU-ns per event |

The first row hid the failure: one writer was hardly faster than the merges. An import now runs at their speed. Parquet
encoding is only 20% of a storage node's samples, and most of the rest moves bytes: a merge reads even its own disk
through HTTP, and each round waits for its slowest merge.

**Limit.** Descriptors take 2 kB per merged segment, about 20 MB for a day of 40B events. Each maintenance pass and each
server start reads them all, and a cut carries them. Larger final segments are the first thing to try at that size.

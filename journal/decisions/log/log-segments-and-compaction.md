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

## Packed blocks

Each Arrow block took several calls to write and to read, and these release the GIL. On a storage node that also served a
build, a relay's commit cycle took 250 to 470 ms, of which upload and transaction were at most 200. That cost had also
kept live segments at 16 blocks. Format version 2 stores a 15-byte record per row and the two IDs' bytes, so a block is
three slices: 30 bytes per event instead of 36. Segments have 64 blocks from 12,288 rows, and 256 from 49,152. Version 1
is converted when it is read. Merges and the relay now also use their own disk without HTTP.

## A long log

A descriptor takes 2.2 kB, and the reference load adds 6,000 merged segments a day, so etcd's quota would have filled,
and stopped all coordination. Filling a catalog with copied descriptors showed an earlier limit: etcd 3.4's gateway
refuses responses above 4 MiB, and a page of the catalog exceeded that at 1,900 merged segments, after about 7 hours.

- Pages have 500 descriptors, and a pin lists only the revision in each name.
- All but the newest 1,024 segments are merged once more, 8 to 1. One such merge of 51M events took 23 s and 1.4 GB of
  memory. A higher ratio would need merges that stream to disk.
- At 200,000 segments, events are refused with an error that names the settings. That is about 260 days of the reference
  load, and 100 TB per storage node. Directives and everything else in etcd still work.

With 200,000 descriptors, etcd's database had 826 MB, a cut took 19 s, and a tailer's read of the newest segments 5 ms.
Maintenance and builds were not run at that size. Descriptors outside etcd would remove the limit, but disks fill first.

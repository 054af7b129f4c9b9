# Importing on workers

## Problem

An ordinary import sends each event through the client, one server and all storage nodes, which then merge it, and later
move it to the archive. One server took 2M to 3M events/s, and three storage nodes merged 2M to 4M. At 4M events/s, 90 days
of 40B events take ten days. Workers have most of a cluster's cores, and are idle before the first build.

## Design

Workers convert files to segments in the archive, and etcd gets one descriptor per bundle. Only the chosen column was
built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A log that has events | Bundles may lie between local segments. Merges and new bundles stop at them, and the erasure pass alternates. | Only an empty log: nobody could load a lake after a trial, or a second table. Archiving all local segments first: live events must stay for the pool window. |
| Offsets | The revision of the commit, shared by the bundle's segments. Blocks and the index have no offset and no time, so readers take both from etcd. | One reserved revision per segment: a cut between the reservation and the commit would never read them, and neither would a reader that copies the log. One segment per bundle: 600,000 descriptors for 90 days. |
| A deletion during the import | Workers apply the deletions that precede the directory's mark. If one follows before the commit, storage nodes purge the bundle afterwards, and the deletion stays pending until then. | A commit conditional on the newest deletion, with a new filter after each: a few deletions per second would starve it. Resetting the erasure pass: daily imports could keep a pass of 14 days from ending. |
| Uncommitted files | One etcd key per directory, which later becomes an ordinary dirty mark | The archive's state key, whose every change rejects all other changes. Imports and the archiver would starve each other. |
| Resumption | The commit records its files' fingerprints. A new leader lists again, and skips those. | A stored plan: 600,000 files in etcd, and a second path for a repeated command. |
| Dispatch | A request with heartbeats, as for merges. The heartbeat's byte is the task's percentage. | Dask: its executor belongs to one build, and keeps files on workers. |
| A large file | One task streams it into several segments of one bundle. | Ranges of row groups: the readers infer the unit of timestamps from earlier rows, errors name row numbers, and a file would no longer be saved whole. |
| Verification | The writing worker reads each segment back, the controller lists it, and a storage majority reads the index. | Storage nodes read every segment, as for other bundles: twice the whole history through three machines. |
| Who may name a path | An admin key, and for a directory a hash of each file's first 64 KiB | The key alone: `--columns` and `export-user` would print any file of a worker, the cluster's secrets included, and `up` needs no key. A list of allowed directories: one more setting, and the hash also finds a directory that isn't shared. |

Three cases were easy to miss.

- A skipped file would stay retracted, although an ordinary import restores it. So a record counts only while builds use its bundle.
- A deletion lists its user's saved events with future timestamps, under a lock. The controller doesn't know a bundle's users, so a
  bundle with such a timestamp waits for every lock. A constant stream of deletions without write IDs can delay it.
- A user's export pages by offset, so a page can't end within an imported bundle.

## Where the time goes

CPU per event in ns, for 6M generated events in Parquet files on one core. Three runs on a busy machine; the lowest is first.

| Step | Integer IDs | UUIDs |
| --- | --- | --- |
| Read and validate, with integers turned into text | 104, 125, 139 | 133, 177, 195 |
| Checksum and slots | 82, 92, 98 | 128, 147, 155 |
| Order by slot | 44, 75, 88 | 66, 89, 118 |
| Encode and compress 256 Parquet blocks | 146, 186, 216 | 213, 222, 311 |
| **All** | **375, 478, 542** | **549, 654, 750** |
| Bytes written | 6.7 | 18.3 |

Parquet's reader and writer, with Zstandard, take half of that. They are the limit while the block format stays. The first build
then needs 730 ns per event to decode, split and sort them, so faster kernels for the other half would save a fifth of the
time until the events are served. We stopped there.

One file of 96M events and 703 MB became 13 segments, in a process whose peak was 1,369 MiB.

`python -m benchmarks.import_on_workers` times the command on a local cluster, start-up included. On a busy machine, with a load
average of 40 to 55 on 32 cores, 2 workers of 2 threads, and three runs each:

| Input | Seconds | Workers' CPU per event, ns | 50% and 90% of the bundles, s |
| --- | --- | --- | --- |
| 1.6M events in one file | 3.8, 4.4, 4.4; an ordinary import 2.1, 3.2, 3.3 | 979, 1,072, 1,091 | |
| 96M, integer IDs | 29.8, 33.1, 39.1 | 862, 862, 902 | 18.9 and 28.4 in the first |
| 48M, UUIDs | 15.5, 18.1, 22.1 | 805, 901, 927 | 9.9 and 14.7 in the first |

Those CPU times puzzled us until we saw that the first build starts after 2 s without a commit, and shares the workers. One small file
gains nothing: a single thread reads it, and the command, the controller and the worker each add a start or a poll.

On a quiet machine of 32 cores, 321M events with integer IDs, in a directory, on 4 workers of 4 threads. The limit is 7.5 s: 375 ns per
event on 16 cores. A third run, with UUIDs, exceeded the 45 s that we allowed for it and its data, so it has no figures.

| Run | Command | 50%, 90% and all bundles committed | Workers' CPU per event | Threads' time on the CPU |
| --- | --- | --- | --- | --- |
| Beside the start of the first build | 20.7 s | 13.5, 19.8, 20.2 s | 739 ns | 72% |
| Alone | 17.9 s | 11.6, 16.0, 17.6 s | 589 ns | 66% |

The controller, the storage nodes and etcd together took 12 to 15 ns per event. The tail is short. We didn't split the threads' other third:
it has the start, each segment's fsync and read-back, waits for the GIL, and the last of about 3.4 tasks per thread. Separate machines
and AWS's S3 were not measured. With MinIO for both the files and the archive, 48M events took 10.5 and 10.9 s on 4 threads of the busy machine.

## The ordinary import

**The server's allocator.** Release 0.5.1 set an mmap threshold of 1 MiB, so every batch faulted its buffers in again. With 32 MiB,
in four alternating pairs of 16M events on the busy machine, the server's system time fell from 355, 431, 172 and 254 ns per event to
117, 84, 82 and 112. The imports took 10.4, 9.3, 5.0 and 7.5 s before, and 7.2, 4.7, 5.0 and 6.1 s after.

**More merges at once (failed).** The controller runs five merges at a time on any machine, so we let each node register up to 8.
On a quiet machine, `benchmarks.log_compaction --events 320000000` merged 4.1M, 4.0M and 5.5M events/s before, and 4.6M, 4.6M and
5.3M after: no gain, with under five cores busy. A timeline showed why. Backfill waits at a backlog of 8 runs, and a round
ends before the next is planned, so a round has about four runs. Commit a7f007fc has this design.

**Threads within a merge.** A shorter merge shortens the round, and needs no registration. Up to 4 threads now take a merge's 16 ranges of
slots. On the busy machine, a merge took 2.9, 4.3 and 4.0 s instead of 4.5, 5.8 and 7.4, and a storage process up to 1,143 MiB instead of 681.
On the quiet one, with 110M events in alternating runs, the merged rate was 4.6M, 4.7M and 4.4M events/s against 3.9M, 4.7M and 3.8M. The
median is 19% higher, but within the range before. Still only a few cores are busy. Untried: planning merges without rounds, and several
writing processes in the benchmark, whose one process may be the limit.

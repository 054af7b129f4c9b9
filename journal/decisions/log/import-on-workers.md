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

# Backups that restore, and restores that resume

## Problem

A stress check of 0.4.0 found six faults.

| Fault | Cause |
| --- | --- |
| Two overlapping backups both exited with 0, and none of 52,000 events could be restored | The slower one trusted the listing from its start, and named files that the other had deleted |
| A backup succeeded over a flipped bit, and none of 13,000 events could be restored | Existing files were compared by size |
| A flipped bit in the manifest restored a deleted user | No checksum, and the deletion applied only at restore time |
| A deleted user's events stayed in a temporary file | Only segment files were cleaned up |
| A restore undid an acknowledged deletion, a hide and 10 events | It appended old records after new ones |
| A killed restore's 50,004 of 480,000 events were published without a flag | The cluster didn't know of the restore |

## Overlapping backups

Only the last option was built. The others failed on paper.

| Option | Result |
| --- | --- |
| `flock` | Doesn't exist on S3 |
| A lock under an etcd lease | A paused holder loses the lease, resumes and overwrites the manifest. The destination can't check a fencing token. |
| A conditional PUT of the manifest | PyArrow's file system has none, and a paused run's deletions would still be unfenced |
| Generations | One path for directories and S3. It needs only listings that show completed writes. |

`log/backup/manifest.py` states the rule. A run writes its marker and then reads the newest manifest, and a cleanup reads
the newest manifest and then looks for markers. So either the cleanup sees the run and deletes nothing, or the run starts from
the cleanup's manifest. A deletion is then safe however late it is applied.

The first design made a run stop once it saw a newer generation. If backups take longer than their schedule's interval,
none would ever finish. So an overlapped run still writes its manifest, and the backup stays fresh. It exits with 1,
because it can't remove the replaced files, which may hold deleted users. Under constant overlap the destination grows.
The first version of the interleaving test showed that: it waited for 15 successes of three constantly overlapping runs, and took 216 s.

The manifest's second copy has the old manifest's name. So one damaged file doesn't lose the backup, and 0.4.0 refuses the
destination instead of deleting files that it doesn't know.

## Damage and deleted users

Each backup reads every file that it reuses. A sample or a rotating share would be cheaper, but exit code 0 would then no
longer mean restorable. The price is one read of the whole backup per run.

The log erases deleted users in paced passes, so a plain copy of its segments isn't clean. The backup decodes the slots of
the deletions since the previous backup, and encodes a segment again only if it holds such an event. With deletions spread over all users, that is
every segment, at about 0.55 s of CPU per million events. That extrapolates to 1.5 CPU hours for 10 billion events.
Files per block wouldn't help once a deletion falls in every slot. Reusing the log's own purged segments would, but a backup would then keep a
deleted user for up to two erasure periods.

Blocks have their own checksums, so `--skip-damaged` loses a block, not a file. Format 1's manifest has no checksum. The reader
checks what it can: the action names, and that an unmerged segment's two offsets are equal. A damaged directive file of that format
loses deletions whose events are still in the backup, so the command tells the operator to repeat them.

## Restore

| Option | Result |
| --- | --- |
| Copy segments and descriptors unchanged | Offsets are etcd revisions, and a new cluster's revision is lower |
| Append through the writer, as 0.4.0 did | An unmerged segment has one acknowledgement time. 10M events also took 231 MB per copy until they were merged again. |
| Commit merged segments with new offsets | Chosen. Each row keeps its time, and the same events take 83 MB. |

One etcd key holds the progress. Every other commit and every cut requires its absence, and each commit of the restore
replaces it by compare-and-swap. So a restore needs no owner or lease: repeated and concurrent runs commit each part once.

`--force` no longer merges a backup into a used log. The backup's hides and deletions would get later offsets than the log's
own, and two logs have different hash keys.

The first version combined files up to 192 MiB per commit, so a restore of 480,000 events was one step without progress.
Files now share a commit only up to 4 MiB.

## Cost

CPU seconds of the command, including about 1.4 s of start-up, for 10M events of 500,000 users in 84 MB, to a local directory.
The releases ran alternately, three times each, on a busy 32-core machine. The storage nodes' CPU is not included, which favors 0.4.0's restore.

| | 0.4.0 | Now | Peak RSS, MiB |
| --- | --- | --- | --- |
| First backup | 1.97, 1.62, 1.94 | 2.63, 2.71, 2.72 | 239 and 279 |
| Repeated, no change | 1.77, 1.58, 1.65 | 1.80, 2.15, 2.08 | 173 and 278 |
| After 1,000 deletions (0.4.0 keeps their events) | 1.65, 1.42, 1.75 | 7.36, 7.93, 7.40 | 172 and 611 |
| `--verify` | | 1.64, 1.38, 1.88 | 247 |
| Restore | 6.65, 7.44, 5.89 | 7.72, 6.94, 7.45 | 533 and 543 |

## Checks

- `tests/log/test_backup.py` advances three backups by single file operations, kills some, and verifies the destination
  after every step. It fails without the check for a newer generation.
- On MinIO, 25 pairs of overlapping backups ran between imports and deletions: 17 runs succeeded, 15 reported the overlap, 10 were
  killed and 8 interrupted. The backup verified after every pair. Its restore was killed once, then each storage node was killed, and then all three. The
  new cluster had the same 2,497,537 events and checksum.
- Not tested: Amazon's S3, NFS (whose cached listings can hide a marker from another machine), and backups above 84 MB.

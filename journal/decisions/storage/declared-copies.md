# Moves and copies are declared, not detected

**Problem.** A copy of a storage node's directory had its original's cluster ID, so both owned the archive, the merged directory, the backups
and whatever a symbolic link led to. Release 0.5.1 inferred a copy from earlier paths that still existed, inode numbers, probe files, a second claim
in etcd, and a vote among the storage nodes. That took [about twenty fixes](../../bugs/copies/), and four ways to damage the original remained:

| Case | Why the inference failed | Now |
| --- | --- | --- |
| A linked `etcd` or node directory, and a renamed original (inputs8-2) | No path leads to the original. | The link is refused. |
| A link below `etcd` (final9-1) | Only the top level was compared. | The link is refused. |
| A linked `etcd` of release 0.4.0 (final9-2) | The original has no owner file. | The link is refused. |
| A copy on other machines (upgrades2-4) | It equals a move. | Its machine ID differs, so it must be declared. |

A move is a copy whose original never runs again. That lies in the future, so only the operator knows it.

**Decision.** A storage node records its directory's real path and its machine's ID in `owner.json` (format version 2), and exits if either differs.
`coengage declare move` records the new path. `coengage declare copy` also changes the cluster ID, after which the existing owner checks
of the archive, the merged directory and backups refuse the copy. No node accepts a symbolic link among its files. The archive's claim stays, for clones
with equal paths and machine IDs.

## The new ID

The storage nodes of a copy are declared one by one, on separate machines, while etcd is stopped.

| Option | Result |
| --- | --- |
| Mark the directory, and let the first node that joins write a random ID | Until then the node has the original's ID. One node that was declared by mistake would rename the running original. |
| A second ID, only for the archive and backups | Every owner check would need both, and the nodes of both clusters would still connect. |
| **Derive the ID from the original's and a name** | Chosen. The nodes agree without communicating, and a node that was declared alone is a foreign disk, which its cluster replaces. |

The new ID keeps the first half of the original's. So a copy keeps its voter record, which would otherwise count as foreign and lose its exclusions, and
servers and workers keep their graph files. They need no declaration and record no path: without links they share nothing, and a copy of 1,000 nodes takes three commands.

Our first design changed etcd's record when the node joins. By then etcd serves clients, so a controller could join under the original's ID and write its claim to the original's
archive. Each member now changes the record before it opens its client port. If one copied disk continues with empty nodes, those are a majority that
knows no new ID, so the recovery changes it.

## What identifies a machine

Host names change with each container, and inodes survive a snapshot of a volume. `/etc/machine-id` is stable on a host, and new on a freshly installed one. In a container it is absent or
belongs to the image, so the image and the chart set `node.machine_id` to "". A disk on a replacement machine must not wait for an operator, so it is accepted if the other
storage nodes, which have passed the same check, are a majority with its cluster ID.

## Earlier releases

Their owner files have no path, and the first start records it. Ignoring their `paths.json` would have exposed the original of the most common copy, the rehearsal of an upgrade.
So `migrations/directory_paths.py` reads the earlier paths once. It asks for a declaration only if files may be shared.

## Costs and limits

The source lost 527 lines and gained 369, of which the command and the migration are 120. We had expected to save more: the new ID and the machine's ID take most of the rest.

- One command after a move. A volume for `files` or `etcd` must be a mount.
- Each start lists the node's files once more, to find links.
- The claim in `log.merged_directory` is gone. It stopped an undeclared clone with a shared merged directory, if the original had run since. With equal paths
  and machine IDs, such a clone now deletes the original's later segments there. The chart has no shared merged directory.
- A clone with equal paths and machine IDs whose original is stopped, or one that an earlier release last ran on other machines, equals a restart in every byte that it can read.
  It must be declared before it starts.
- After `cp` to a new `log.merged_directory`, the node no longer compares and deletes the old segments. Telling two mounts of one directory apart took probe files.

**Tests.** tests/cluster/test_declared_copies.py, and tests/archive/test_copied_cluster.py and test_archive_claims.py. We also filled a cluster of the installed 0.5.1 with three links, an archive,
a merged directory and a backup. It was refused, and after the changelog's step it started and continued its backup. A declared copy deleted a user and built, and the checksums of the original's
archive, merged directory and backup stayed the same.

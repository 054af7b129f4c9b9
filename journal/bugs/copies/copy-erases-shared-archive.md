# A copy of a cluster erased the original's archived events

Found by an independent model-run test of upgrades and the operator's tools (upgrades2-4).

**Symptom.** A copy of a data directory ran with the same `log.archive`. Deleting a user there replaced bundles that the
original still used, so the original lost that user's events, and its reads of those bundles got 503.

**Cause.** The archive named its owner only by the cluster ID, which a copy has too.

**Fix.** Two checks precede all of a controller's changes to the archive.

- A storage node records the paths of its data directory. While an earlier path still has that node's data, it is a copy. A cluster
  of mostly such nodes changes nothing, even if the original is stopped. For a directory of 0.5.0, `up` takes the path from its old file.
- On other machines, the paths may be equal. So every 5 s the leader increments an etcd key, and writes its version to the archive's
  `claim`. A copy's etcd is behind that. So is etcd after `recover`, which therefore takes over a claim that stays unchanged for 30 s.

Deleting the archive's `owner.json` overrides both.

**Cost.** Every 5 s, one etcd write, and one small read and write in the archive. One etcd key per leader's term. After `cp` of a whole
cluster, archiving waits until the old directories are deleted, and after a return to snapshots until `owner.json` is. `paths.json` and
`claim` are new formats, of version 1.

**Test.** tests/archive/test_copied_cluster.py, test_archive_claims.py and tests/cluster/test_directory_history.py. With `up`, a copy
changed no bundle, with and without its paths, and the moved original then exported and erased its users.

**Open.** A copy on other machines takes the archive if no controller of the original has renewed the claim since the copy. Its disks and
the archive then equal those of a cluster that has moved there, so only a confirmation for every move could stop it. A move is a copy whose original is then
destroyed, and a stopped original on another machine shows nothing of that. So any rule either lets both erase or neither. The same holds for a
merged directory, for a copy after `recover` while the original is stopped, and for a backup destination that the original hasn't used since the copy.

**Later fixes.** If the original has run since the copy, [the merged directory's claim](original-moved-after-copy.md) now stops a copy on any
machine, and `backup` reads the archive's claim. That costs two small reads per backup. After a recovery from an old disk, existing destinations
are refused until the archive's takeover, about 30 s. tests/archive/test_archive_claims.py shows it.

**Rejected.** Inodes survive a snapshot of a volume, and host names change with each container. A lease would give the archive to a copy
during any outage of the original.

**Wrong guess.** The wait after `recover` first raised `CommitRejectedError`, which the archiver takes for success. A test showed the erasure.

**Superseded.** Release 0.6.0 closes this with [declared copies, and no symbolic links](../../decisions/storage/declared-copies.md).

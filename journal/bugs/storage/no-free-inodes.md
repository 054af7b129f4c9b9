# Disks without free inodes were no problem in the status

**Found by** an independent model-run test of damaged disks (damage-6).

**Symptom.** All writes got 503, while every node was `up`. Nodes also discarded intact etcd logs after etcd had failed for that cause.

**Cause.** The disk probe rewrites an existing file, and the check before etcd's start counted only bytes.

**Fix.** Both require 16 free inodes, unless the file system reports none at all. The node is `failing: disk has no free inodes`.

**Cost.** One system call per probe.

**Test.** `test_disk_without_free_inodes_is_full`.

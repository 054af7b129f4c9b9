# A copy of a cluster deleted the original's merged segments

Found by an independent model-run test of copied clusters (copies4-1).

**Symptom.** A copy of a data directory started with the stopped original's configuration. Within 10 s, and without any request, it deleted all
three copies of a later segment with 6,000 events from `log.merged_directory`.

**Cause.** That directory names only the cluster ID and the node's index, which a copy has too. The original's later segments are garbage to the copy.

**Fix.** A node exits while [its original](copy-erases-shared-archive.md) exists and names the same merged directory.

**Cost.** After `cp` of a data directory alone, such a node starts only once the old directory is renamed or deleted.

**Test.** tests/cluster/test_copied_merged_directory.py.

**Limit.** A copy on another machine that mounts the same directory still equals a move (upgrades2-4).

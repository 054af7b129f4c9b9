# A copy shared its original's files through a symbolic link

Found by a model-run review of copied clusters (copies6-4).

**Symptom.** A node's `files` was a symbolic link to another volume. A copy made with `cp -a` started on the same files, where the original's later segments and graphs are garbage to it.

**Cause.** The owner file and the lock are in the data directory, and don't cover the link's target.

**Fix.** On every role, a linked `files` gets both checks of a merged directory: [the original's path](copy-shares-merged-directory.md) and [the claim](original-moved-after-copy.md).

**Cost.** Those of the two checks, only on nodes with such a link.

**Test.** tests/cluster/test_merged_claim.py. With `up`, a cluster with such links erased a user, and its copy exited.

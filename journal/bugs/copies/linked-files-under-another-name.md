# A node refused linked files that its own cluster had used

Found by an independent model-run test of the fixes for copied clusters (copies7-2).

**Symptom.** A storage node's disks were replaced by clones of a peer's, with a symbolic link `files`. It exited with "another copy", instead of rejoining.

**Cause.** [The claim](copy-shares-linked-files.md) was looked up only among the keys of the node's own index or name.

**Fix.** The claim's key is also read directly. That refusal had happened to stop a clone whose link still leads to the peer's files, so the check of the
original's path now covers another storage node's directory too.

**Cost.** One more key in a read at the start. Two nodes of one cluster that share a link's target in another way are not detected, as in 0.5.0.

**Test.** tests/cluster/test_merged_claim.py. With `up`, the node rejoined.

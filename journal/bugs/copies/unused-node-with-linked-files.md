# `up` with fewer nodes failed on a linked `files`

Found by an independent model-run test of the fixes for copied clusters (copies7-3).

**Symptom.** `up` exited with "Cannot call rmtree on a symbolic link" if a worker or server that it no longer runs had such a link.

**Cause.** It deletes those nodes' files, which erasure wouldn't reach, and expected a directory.

**Fix.** It starts if the target is empty. Otherwise it names the link and the target to delete. It doesn't delete them itself, because etcd doesn't run yet,
so it can't tell whether [a copy or the original](copy-shares-linked-files.md) uses the target.

**Cost.** One manual deletion per such node.

**Test.** tests/cli/test_unused_directories.py. With `up` and an empty target, the cluster started.

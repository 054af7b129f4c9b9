# A copied merged directory stopped a node

Found by an independent model-run test of the operator's tools (tools2-6).

**Symptom.** After the segments were copied from a read-only mount, the node exited with `Read-only file system` and a temporary file's name.

**Cause.** The probe of bundles1-1 writes to the old directory. Since tools2-1, a node also exited after any other `cp`, because it would have
forgotten files that erasure can't reach.

**Fix.** The node syncs the copies, records the old directory in `paths.json`, and starts. The status lists that directory until it is empty,
unless the node is [a copy](../copies/copy-erases-shared-archive.md) whose original exists. A first attempt only improved the message.

**Cost.** Deleted users stay in the old files until the operator deletes them.

**Test.** tests/cluster/test_copied_merged_directory.py. With `up`, the problem lasted across a restart, and ended with the files.

# A read-only old merged directory stopped a node without a remedy

**Found by.** An independent model-run test of the operator's tools (tools2-6).

**Symptom.** After the segments were copied from a read-only mount, the node exited with `Read-only file system` and a temporary file's name.

**Cause.** The probe of bundles1-1 writes to the old directory.

**Fix.** The node still exits, because erasure can't reach those files. It now says to delete or unmount them, and starts after that.

**Cost.** None beyond that of tools2-1.

**Test.** tests/cluster/test_copied_merged_directory.py.

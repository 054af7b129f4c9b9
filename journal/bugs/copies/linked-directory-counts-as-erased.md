# A symbolic link hid segments from erasure

Found by an independent model-run test of copied clusters (copies4-3).

**Symptom.** A node's `files/merged` was a symbolic link to another volume. `erased_offset` covered a user whose segment stayed there, and the status had no problem.

**Cause.** Listings skipped symbolic links to directories.

**Fix.** Such a link counts as [an unreadable directory](../log/unreadable-garbage.md), and the status names it.

**Cost.** Deletions stay pending until a mount or `log.merged_directory` replaces the link.

**Test.** tests/log/test_unreadable_garbage.py.

**Rejected.** Following the link. Its target has no owner file or lock, so unrelated files, or those of a cluster's original after `cp -a`, would be deleted as garbage.

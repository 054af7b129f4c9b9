# Segments in an old merged directory were never erased

**Found by.** An independent model-run test of the durable log (storage-8).

**Symptom.** After `cp` to a new `log.merged_directory`, a deleted user stayed in the old files, and they hid a missing
copy.

**Cause.** The start accepted old files whose names existed in the new directory. Listings included the old directory,
but reads and deletions didn't.

**Fix.** The start deletes the old files if all have equal, synced copies, and otherwise exits. Listings omit the old
directory. What 0.5.0 left in `files/merged` is a problem in the status, because it may have no copy.

**Cost.** That one start compares all files. Any other old directory that 0.5.0 has already forgotten is not found.

**Test.** tests/log/test_maintenance_progress.py.

# A storage node exited if its old merged directory was not writable

Found by a model-run review of the changes to `log.merged_directory` (builds3-5).

**Symptom.** After a copy of the segments from the data directory to `log.merged_directory`, the start failed with the disk's error.

**Cause.** Before it deletes the old segments, the node creates a file in each directory, to see whether both are mounts of one.

**Fix.** If that or the deletion fails, it keeps the segments and starts. The status lists an unwritable old directory as a problem.

**Cost.** The old segments stay until a start at which both directories are writable, or until an operator deletes them.

**Test.** tests/cluster/test_unwritable_merged_directory.py.

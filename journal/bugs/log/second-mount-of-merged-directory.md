# A second mount of `log.merged_directory` lost all merged segments

**Found by.** An independent model-run test of the fixes to the archive and erasure (bundles1-1). Release 0.5.0 doesn't have the bug.

**Symptom.** The setting changed to a FUSE mount of the old directory, and the storage nodes restarted. Each deleted its
merged segments, and all 100 acknowledged events were lost.

**Cause.** Since storage-8, a node deletes the old directory's segments if the new one has equal copies. `samefile` compares
device numbers, which differ between such mounts, so each file counted as its own copy.

**Fix.** The node creates a file in each directory, and deletes nothing if the other shows it. The status uses the same
check before it lists an old `files/merged` for deletion.

**Cost.** The old directory needs one free inode.

**Test.** tests/log/test_maintenance_progress.py. The case with bindfs now keeps all 100 events. NFS was not run.

# A deleted user stayed in backups that always overlapped

**Found by.** A model-run review of this journal (journal-19).

**Symptom.** If each backup to a destination started before the previous one ended, no replaced file was ever deleted.

**Cause.** A run could not know which files a newer run reuses, so it deleted none.

**Fix.** Each run copies the manifest that it starts from into its marker. An overlapped run deletes what neither its own
manifest nor a newer run's marker names. It deletes nothing if a newer marker is empty or damaged, or if the generation
numbers have a gap, which an outdated NFS listing causes. A deleted user's files leave with the second overlapped backup.

**Cost.** One more write of the manifest's size per backup. Markers, which were empty, hold a manifest of format version 3.
An overlapped run still exits with 1.

**Test.** `test_backups_that_always_overlap_erase_a_deleted_user` in tests/log/test_backup.py, and
`test_backup_whose_listing_lacks_a_running_one_deletes_no_file` in tests/log/test_restore_faults.py.

**Rejected.** Deleting whatever is older than the manifest seen before the marker needs listings that show every manifest.

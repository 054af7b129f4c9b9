# Deleted users stayed in `foreign-*/` unnoticed

**Found by.** A model-run review of this journal (journal-19).

**Symptom.** It was found by reading: only one log line named the directory.

**Cause.** Erasure covers only a node's current files.

**Fix.** Every node reports such paths in its record, and the status lists them as a problem. They may be another
cluster's only copy, so no node deletes them.

**Cost.** Node records have format version 2.

**Test.** tests/log/test_maintenance_progress.py.

**Alternatives and limits.** The review named two more cases, which are unchanged. Backups that overlap keep replaced
files, and exit with an error that says so. A log that can't be rewritten within `log.erasure_period` is erased late,
which the status reports after `due_at`.

The overlap has an expected failure in tests/log/test_backup.py. One fix was designed but not built: an overlapped run
deletes the files that are older than the manifest which it saw before its marker, and that neither that manifest nor a later
one names. It needs listings that show every manifest. With an outdated NFS listing it could delete a file of the next backup.

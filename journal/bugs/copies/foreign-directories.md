# Deleted users stayed in `foreign-*/` unnoticed

**Found by.** A model-run review of this journal (journal-19).

**Symptom.** It was found by reading: only one log line named the directory.

**Cause.** Erasure covers only a node's current files.

**Fix.** Every node reports such paths in its record, and the status lists them as a problem. They may be another
cluster's only copy, so no node deletes them.

**Cost.** Node records have format version 2.

**Test.** tests/log/test_maintenance_progress.py.

**Alternatives and limits.** The review named two more cases. [Overlapping backups](../log/overlapping-backups.md) have
their own fix. A log that can't be rewritten within `log.erasure_period` is erased late, which the status reports after `due_at`.

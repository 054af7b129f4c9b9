# Overlapping backups to S3 failed with an AWS error

Found by a model-run test of overlapping backups (archive3-1).

**Symptom.** Of 252 backups from three processes, 3 ended with `AWS Error RESOURCE_NOT_FOUND during GetObject operation`. Nothing was lost.

**Cause.** PyArrow reports a missing object as such only when it opens it. Another backup deleted the object before the read.

**Fix.** After a failed read, `Location` checks whether the file still exists. That covers the archive too. None of 211 backups then had the error.

**Cost.** One request after each failed read.

**Test.** `test_s3_object_that_is_deleted_during_its_read_is_missing` in tests/log/test_backup_continuity.py.

**Failed attempt.** Matching the error's text missed short objects, for which it is `INTERNAL_FAILURE`.

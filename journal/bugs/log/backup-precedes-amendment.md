# A backup lacked the future-dated events of an incomplete deletion

**Found by** an independent model-run test of the write path (writes2-4), from a limit in the journal of known-2.

**Symptom.** A backup followed a deletion in a large log, and preceded its amendment. After the restore, a resent event restored the user.

**Cause.** The backup omitted the user's events, and its tombstone didn't list them, so no controller could complete it.

**Fix.** A backup finishes the pending scans itself, and adds their hashes and those of concurrent amendments to its tombstones.
It writes nothing to the log.

**Cost.** While a scan is pending, a backup reads those users' slots in the log and the archive, or all slots if there are over 16.

**Test.** `test_backup_lists_the_events_of_an_incomplete_deletion` in tests/log/test_deletion_scan_faults.py.

# A longer retention makes `backup` refuse an old destination

Found by an independent model-run test of repeated backups (copies4-5). It is open.

**Symptom.** All events of a backup had expired, and `log.retention` was then raised beyond their age. The next backup to that destination failed, and
blamed a return to old disks. Nothing is lost.

**Cause.** The check of [upgrades2-5](upgrades2-5-backup-without-counter.md) tells expiry from loss only by the command's current `log.retention`.

**Fix.** None was tried. The log would have to record how far retention has deleted.

**Test.** tests/log/test_backup_continuity.py, an expected failure.

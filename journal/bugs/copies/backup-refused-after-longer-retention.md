# A longer retention makes `backup` refuse an old destination

Found by an independent model-run test of repeated backups (copies4-5).

**Symptom.** All events of a backup had expired, and `log.retention` was then raised beyond their age. The next backup to that destination failed, and
blamed a return to old disks. Nothing is lost.

**Cause.** The check of [upgrades2-5](../operations/backup-without-counter.md) tells expiry from loss only by the command's current `log.retention`.

**Fix.** Before retention deletes or trims a segment or bundle, the leader stores the window's start time in etcd. A backup accepts the absence of older events.

**Cost.** One etcd read and write per deletion or trim. The key `/log/expiry` is a new format, of version 1.

**Test.** tests/log/test_backup_continuity.py and tests/archive/test_expired_backup.py. With `up`, the old destination was accepted after the retention rose from 80 s to 1 h.

**Limit.** Release 0.5.0 stored no such time. Its expiry beyond the current retention equals a loss, so that destination stays refused.

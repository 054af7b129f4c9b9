# A snapshot or a copy of a cluster replaced a backup

Found by an independent model-run test of upgrades and the operator's tools (upgrades2-5).

**Symptom.** All disks returned to a snapshot, and the offsets passed those of a later backup by release 0.5.0. The next backup replaced it.
A copy of a cluster could also replace the original's backup.

**Cause.** The fix of tools2-2 needs a counter that such a manifest lacks. A copy has the counter.

**Fix.** A backup first looks for the destination's newest records in the log: the last event that is neither deleted nor expired, and the key of
each hide, deletion, retraction and attribute, at its offset or a later one. A [copy](../copies/copy-erases-shared-archive.md) whose original
directories exist replaces only its own backups.

**Cost.** One health request per storage node, and a second read of the hides, deletions and retractions, of one event file, and of the attributes
that were merged since. A backup whose events have all expired is replaced only with a configuration that has `log.retention`. The unreleased manifest
format 3 has another field.

**Test.** tests/log/test_backup_continuity.py and test_backup_after_snapshot.py. With `up`, a snapshot and a copy were refused at a backup of 0.5.0,
and the moved original replaced it. `test_backup_replaces_one_of_release_0_4_0` replaced a backup whose writes its log never had, which is this bug. Its log
now has them.

**Limit.** Unless the archive's claim shows it, a copy on other machines that backs up first takes the destination, and the original is then refused (upgrades2-4).

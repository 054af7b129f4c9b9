# After `recover`, a backup deleted the only copy of the lost writes

- **Found by:** an independent model-run test of upgrades and the operator's tools (upgrades1-1).
- **Symptom:** After a recovery from an outdated disk, `backup` exited with 0, and its destination went from 3,000 events to 101.
- **Cause:** A destination was checked only for the cluster ID, which a recovery keeps.
- **Fix:** Each recovery and each given-up segment records the first offset that it may have lost. A manifest lists the records
  that preceded it. `backup` refuses a destination that reaches the offset of a later record, or lists one that the log lacks.
- **Cost:** After such a loss, scheduled backups fail until they get a new destination. The etcd keys `/log/recoveries/` (format 1)
  are new, as are a field of the manifest and one of a loss, whose formats no release has written.
- **Test:** `tests/log/test_backup_after_loss.py`.
- **Alternatives and limits:** Comparing offsets alone fails once the cluster has used the lost ones again. A recovery that
  0.5.0 ran has no record.

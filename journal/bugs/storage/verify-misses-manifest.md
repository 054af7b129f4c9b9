# `backup --verify` missed an absent manifest copy

- **Found by:** an independent model-run test of backup, recovery and upgrades (recovery-9).
- **Symptom:** It exited with 0 without `coengage-backup.json`.
- **Cause:** Only the listed manifests were checked.
- **Fix:** Both copies are required.
- **Cost:** None.
- **Test:** `tests/log/test_restore_faults.py`.

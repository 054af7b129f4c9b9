# `recommend-all` failed with `exportable_versions = 0`

- **Found by:** an independent model-run test of backup, recovery and upgrades (recovery-8).
- **Symptom:** No worker returned the user files.
- **Cause:** They are export files, which that setting deletes.
- **Fix:** The cleanup keeps them.
- **Cost:** Workers keep the kept versions' user IDs.
- **Test:** `tests/controller/test_user_files.py`.

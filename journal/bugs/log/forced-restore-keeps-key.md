# `restore --force` failed if both backups had a deleted user

- **Found by:** an independent model-run test of the operator's tools (operator-7).
- **Symptom:** It exited with `the cluster already has another key for deleted users`.
- **Cause:** The discarded restore's hash key and attribute names stayed.
- **Fix:** The transaction that begins a restore replaces both.
- **Cost:** `--force` no longer resumes the same backup.
- **Test:** `tests/log/test_restore_faults.py`.
- **Related:** a forced restore reported its deletions as erased at once, although a stopped node could hold the discarded
  restore's events. It now leaves that to the erasure monitor.

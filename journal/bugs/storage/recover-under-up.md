# `recover --data-directory` refused while `up` waited

- **Found by:** an independent model-run test of backup, recovery and upgrades (recovery-9).
- **Symptom:** It said that no cluster was running, and `up` printed nothing.
- **Cause:** The command needed `cluster.json`, which exists only after a quorum.
- **Fix:** It tests the directory's lock, which also ends with a killed `up`. `up` prints the cause of a wait after 15
  s.
- **Cost:** None.
- **Test:** `tests/cli/test_up_maintenance.py`.

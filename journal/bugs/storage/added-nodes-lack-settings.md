# Added nodes lacked `log.archive`

- **Found by:** an independent model-run test of backup, recovery and upgrades (recovery-4).
- **Symptom:** Builds failed on an added worker, so a retraction never reached the graph. The status listed no problem
  before that.
- **Cause:** That of operator-4, for any setting.
- **Fix:** That of operator-4. The status also names each shared setting that differs between live nodes.
- **Cost:** A rolling change of a setting is listed as a problem until it is complete.
- **Test:** `tests/cli/test_added_nodes.py` and `tests/server/test_status_problems.py`.

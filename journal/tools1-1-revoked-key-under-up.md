# Under `up`, a revoked key stayed valid after SIGHUP

- **Found by:** an independent model-run test of the operator's tools (tools1-1).
- **Symptom:** The server logged a successful reload and kept the old key. SIGHUP to `up` killed the cluster.
- **Cause:** Servers read the file that `up` had generated, and `up` didn't handle the signal.
- **Fix:** They reload from the file of `up --config`, and save the result for their restart. An edit of the generated
  file is refused, because the next `up` would undo it. `up` forwards SIGHUP, unless its terminal has closed.
- **Cost:** Editing the generated file no longer changes a key if `up` has `--config`.
- **Test:** `tests/server/test_reload_faults.py`.
- **Alternatives and limits:** The first version didn't save the result, so a restarted server would have had the
  revoked key again.

# Under `up`, a revoked key stayed valid after SIGHUP

- **Found by:** an independent model-run test of the operator's tools (tools1-1).
- **Symptom:** The server logged a successful reload and kept the old key. SIGHUP to `up` killed the cluster.
- **Cause:** Servers read the file that `up` had generated, and `up` didn't handle the signal.
- **Fix:** They reload from the file of `up --config`, and save the result for their restart. An edit of the generated
  file holds, also after a restart of `up`, until that setting changes in the source.
  `up` forwards SIGHUP, unless its terminal has closed.
- **Cost:** A file `config/NAME.source` (format 1) has the source's last values.
- **Test:** `tests/server/test_reload_faults.py`.
- **Alternatives and limits:** The first version didn't save the result, so a restarted server would have had the
  revoked key again. The second refused an edit of the generated file. That had been the only way to revoke a key under
  0.5.0's `up`, and the script of clients-1 showed that the key then stayed valid.

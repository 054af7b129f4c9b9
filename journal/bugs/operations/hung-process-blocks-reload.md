# A hung request process blocked later reloads

- **Found by:** an independent model-run test of the operator's tools (tools1-9).
- **Symptom:** The healthy processes kept accepting a revoked key.
- **Cause:** A reload waited for every process, without a timeout.
- **Fix:** A process that doesn't confirm within 5 s is replaced.
- **Cost:** That process's connections are closed.
- **Test:** `tests/server/test_reload_faults.py`.

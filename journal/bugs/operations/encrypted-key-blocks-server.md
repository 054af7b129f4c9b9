# An encrypted key blocked the server

- **Found by:** an independent model-run test of the operator's tools (tools1-2).
- **Symptom:** After SIGHUP, the log had `Enter PEM pass phrase:`, and requests timed out.
- **Cause:** OpenSSL prompts if `load_cert_chain` gets no `password`.
- **Fix:** A callback refuses the key, for the public and the internal ports.
- **Cost:** None.
- **Test:** `tests/server/test_reload_faults.py`.

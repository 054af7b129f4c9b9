# After a refused certificate, a request process's restart ended the server

- **Found by:** an independent model-run test of the operator's tools (operator-5), and a code review (review-4).
- **Symptom:** The main process exited with `call configure failed in the other process`.
- **Cause:** The server kept the certificate's paths, and any failure of a starting process ended the node.
- **Fix:** The main process keeps the validated content, and passes it on. A process that fails to start is logged and
  started again.
- **Cost:** None.
- **Test:** `tests/server/test_reload_faults.py`.

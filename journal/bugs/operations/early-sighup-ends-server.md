# An early SIGHUP ended a server

- **Found by:** an independent model-run test of the operator's tools (operator-5).
- **Symptom:** A SIGHUP during the start killed the server.
- **Cause:** The handler was installed after the imports and the kernels' compilation.
- **Fix:** The command blocks the signal before its imports, and the reload task unblocks it, so it is applied late.
- **Cost:** None.
- **Test:** `tests/server/test_reload_faults.py`.
- **Alternatives and limits:** Ignoring the signal would lose a reload. The interpreter's own start, before the
  command's first line, stays unprotected.

# SIGHUP stopped an `up` that had outlived its terminal

- **Found by:** an independent model-run test of upgrades and the operator's tools (upgrades1-2).
- **Symptom:** After the terminal of a detached `up` had closed, the manual's key change stopped the whole cluster.
- **Cause:** Once the terminal was closed, every SIGHUP counted as its hangup.
- **Fix:** A thread discards a terminal 3 s after it has closed without a signal.
- **Cost:** A hangup that a shell forwards over 3 s late reloads the servers instead of stopping them.
- **Test:** `tests/cli/test_up_reload_signal.py`.

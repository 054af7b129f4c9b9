# Under `up`, a server that was down during SIGHUP kept a revoked key

- **Found by:** an independent model-run test of upgrades and the operator's tools (upgrades1-3).
- **Symptom:** After its restart, the old key got 200 and the new one 401.
- **Cause:** Only a server that received the signal updated its generated file.
- **Fix:** `up` validates the change and updates each server's file before it forwards the signal.
- **Cost:** `up` imports the server's reload code, which took 0.7 s of CPU on a busy machine.
- **Test:** `tests/cli/test_up_reload_signal.py`.

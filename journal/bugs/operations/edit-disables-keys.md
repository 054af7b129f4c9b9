# A refused edit of a generated file turned authentication off at the next `up`

- **Found by:** an independent model-run test of upgrades and the operator's tools (upgrades1-6).
- **Symptom:** After the only key was removed from a server's generated file, a restarted `up` answered requests without a key,
  although the file of `--config` had keys.
- **Cause:** The fix of tools1-1 kept every edit, also one that a reload had refused.
- **Fix:** `up` exits and names the file if an edit disables the keys or TLS.
- **Cost:** None.
- **Test:** `tests/cli/test_up_reload_signal.py`.
- **Alternatives and limits:** Discarding the edit would make the revoked key valid again.

# `init` added no node if the servers' certificates had different paths

- **Found by:** an independent model-run test of upgrades and the operator's tools (upgrades1-5).
- **Symptom:** `init --workers` failed with `security.tls_certificate differs`.
- **Cause:** The paths were compared whichever role was added.
- **Fix:** They are compared only for an added server, and the error names `--config`, which can set them.
- **Cost:** None.
- **Test:** `tests/cli/test_added_nodes.py`.

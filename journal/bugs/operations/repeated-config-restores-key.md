# `init --config` gave an added server a revoked key

- **Found by:** an independent model-run test of upgrades and the operator's tools (upgrades1-4).
- **Symptom:** A server that was added with the cluster's first settings file accepted the admin key in that file.
- **Cause:** `init` took a difference that came from `--config` as intended, and omitted `node.check_settings`.
- **Fix:** Every added node compares its settings with the cluster's at its first start.
- **Cost:** An intended difference needs `node.check_settings = false`.
- **Test:** `tests/cli/test_added_nodes.py`.

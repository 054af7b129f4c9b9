# An added server lacked the public names

- **Found by:** an independent model-run test of the operator's tools (tools1-3).
- **Symptom:** Its certificate failed for the balancer's name.
- **Cause:** `init` used only that run's `--public-names`.
- **Fix:** It adds the further names of the existing servers' certificates.
- **Cost:** None.
- **Test:** `tests/cli/test_added_nodes.py`.

# `init` wrote its own machine's certificate path

- **Found by:** an independent model-run test of the operator's tools (tools1-4).
- **Symptom:** Servers exited, because the path didn't exist on their hosts.
- **Cause:** `init` wrote the settings after their paths had been resolved.
- **Fix:** It keeps the paths as they were written.
- **Cost:** A relative certificate must be copied beside each server's file, also on the machine that ran `init`.
- **Test:** `tests/cli/test_added_nodes.py`.

# An added server accepted a revoked key

- **Found by:** an independent model-run test of the operator's tools (operator-4).
- **Symptom:** After the documented key change, a server that `init` added accepted the old admin key and refused the
  new one.
- **Cause:** `init` read only `cluster.toml`, which the procedure didn't change.
- **Fix:** `init` adopts a shared setting that all existing nodes' files changed after `cluster.toml`, and refuses any
  other difference. An operator may have edited only the hosts' copies, so nodes also register hashes of their shared
  settings, and an added node exits at its first start if one of its values matches no other node's.
- **Cost:** The setting `node.check_settings`, and a few bytes per changed setting in each registration.
- **Test:** `tests/cli/test_added_nodes.py` and `tests/cluster/test_setting_differences.py`.
- **Alternatives and limits:** Checking every first start would refuse a rolling change of servers without persistent
  disks. `init` often runs where it can't reach the cluster, so it can't make that check itself.
- **Wrong first version:** it also compared other roles' settings, which the original script showed with `serving.shards`.

# One server of release 0.4.0 ended all reads

- **Found by:** an independent model-run test of backup, recovery and upgrades (recovery-1).
- **Symptom:** After an upgrade had missed one server, reads and the status got 503, also once that server was upgraded.
- **Cause:** Nothing kept an old node from etcd. Its report had no checksum, so every reader treated all three members
  as damaged.
- **Fix:** The cluster record has format version 2, which 0.5.0 refuses. A storage node writes it once a majority
  answers the new peer greeting, and rewrites the cluster ID in the same transaction, which fences and restarts running
  0.5.0 processes. This release writes nothing to a cluster with another version. 0.4.0 checks no record, so its values
  are read instead: one without a checksum counts once a majority of the members has returned the same bytes, unless it
  shows a damaged header.
- **Cost:** The upgrade needs a full stop. Each process reads such a value twice the first time, and logs one damage
  report for it.
- **Test:** `tests/cluster/test_other_releases.py`.
- **Alternatives and limits:** Raising the revision from which checksums are required repairs a cluster only once, and
  weakens all older checksums. A sole member has no second vote, so it does just that, and its own vote
  counts for the keys that an old node can still write. A separate certificate for etcd's client port would refuse 0.4.0
  outright, but also every tool that uses the cluster's secrets. It was not built.

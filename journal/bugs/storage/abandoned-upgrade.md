# After an abandoned upgrade, the next one could not read the log

- **Found by:** an independent model-run test of backup, recovery and upgrades (recovery-2).
- **Symptom:** 0.4.0 ran on directories that 0.5.0 had converted, and acknowledged writes. 0.5.0 then refused them as
  damaged.
- **Cause:** The first attempt created the record from which checksums are required, and left directories that 0.4.0
  accepted.
- **Fix:** Both earlier releases first open `lock` in the data directory, and share no other check. It becomes a
  directory before etcd starts, or when another role joins, so they exit. A lone upgraded storage node never starts
  etcd, so it can still go back. The votes of recovery-1 open a cluster that is already in this state.
- **Cost:** The old release's message is only `Is a directory`. Going back needs a backup from before the upgrade.
- **Test:** `tests/cluster/test_other_releases.py`.
- **Alternatives and limits:** Converting at process start would have broken the refusals that ask for a run of the
  previous release.

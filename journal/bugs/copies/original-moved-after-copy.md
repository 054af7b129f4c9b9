# A copy deletes the merged segments of an original that has moved

Found by an independent model-run test of the fixes for copies and keys (copies5-2).

**Symptom.** A data directory was copied, renamed, run at its new path, and stopped. The copy then started with the same `log.merged_directory`,
and without any request deleted all three copies of a later segment with 6,000 events.

**Cause.** The check of [copies4-1](copy-shares-merged-directory.md) looks only at the path from which the node was copied.

**Fix.** Each start of a storage node writes an etcd key. Every 5 s, the node records that key and etcd's revision in the merged directory's file `claim`.
A node exits before it joins if its cluster lacks the key or the revision, unless a recovery followed its last start. The check asks the
quorum, so one old or empty disk still rejoins.

**Cost.** With `log.merged_directory`: one etcd key per start, and every 5 s one read and at most one small write. After a return to snapshots that are older than
the merged directory, the operator deletes `claim`. That file is a new format, of version 1.

**Test.** tests/cluster/test_merged_claim.py. With `up`, the copy's storage nodes exited, and the original kept its events.

**Wrong guess.** Comparing revisions wasn't enough: `up` restarts a refused node, and other nodes' writes advance etcd meanwhile. A refusal is now stored.

**Limit.** An original that hasn't run this release since the copy, and isn't at its old path, equals a move (upgrades2-4).

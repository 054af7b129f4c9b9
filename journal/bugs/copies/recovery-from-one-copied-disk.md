# One copied disk and `recover` took the original's archive and backup

Found by an independent model-run test of copied clusters (copies4-2).

**Symptom.** One of three disks was copied, and continued with two empty nodes and `recover`, while the original was stopped. A deletion there
replaced the original's backup and bundle. The original then couldn't read that bundle.

**Cause.** Only a majority of copied nodes made a cluster a copy, and a recovery takes over a claim that isn't renewed.

**Fix.** A recovery records its remaining nodes' original directories. The cluster is a copy while a node reports one of those.

**Cost.** If a node was moved with `cp` before a recovery, archiving and backups wait until its old directory is deleted, and up to 10 s for a
silent node. The unreleased record of a recovery has another field.

**Test.** tests/archive/test_copied_cluster.py.

**Limit.** On other machines, such a copy equals a recovery of the original while no controller runs there (upgrades2-4).

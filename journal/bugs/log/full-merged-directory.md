# A full `log.merged_directory` was not reported

**Found by.** An independent model-run test of the storage nodes and the archive (durability-6).

**Symptom.** 18 merges failed in 150 s, with all nodes up and no problem.

**Cause.** Only the disk of unmerged segments was monitored.

**Fix.** The merged directory has its own monitor. Its fault makes the node `failing`, but the status still counts the
node as able to save events. Merges that fail in three consecutive passes are a problem, whatever the cause.

**Cost.** One more probe write every 2.5 s.

**Test.** tests/log/test_maintenance_progress.py.

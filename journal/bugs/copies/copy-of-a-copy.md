# A copy of a copy started with the first cluster's merged directory

Found by a model-run review of copied clusters (copies6-2).

**Symptom.** The second copy started with the `log.merged_directory` of the stopped first cluster, if the first copy had its own.

**Cause.** The check of [copies4-1](copy-shares-merged-directory.md) covered only the last original.

**Fix.** It covers every earlier data directory that still exists.

**Cost.** One more check per such directory at a start.

**Test.** tests/cluster/test_merged_claim.py.

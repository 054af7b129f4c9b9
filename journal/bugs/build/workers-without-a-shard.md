# Builds used workers that reached no server of a shard

Found by a model-run review of the fix of core2-2 (trends2-2).

**Symptom.** Two such workers were both selected, so they could hold all copies of a file that the shard needs.

**Cause.** `BuildScheduler.wait_for_workers` passed all servers as one set, and a worker was left out only if it reached none.

**Fix.** It passes one set per shard, by the assignments that the next version would get. A set that no worker reaches is ignored.
If every worker lacks some set, those remain of which no two lack the same.

**Cost.** One more etcd read per probe. Links are still probed only after a failed build.

**Test.** tests/controller/test_workers_without_a_shard.py.

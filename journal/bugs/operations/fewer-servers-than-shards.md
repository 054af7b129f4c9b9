# With fewer servers than shards, reads failed and the status denied the remedy

- **Found by:** an independent model-run test of the operator's tools (operator-6).
- **Symptom:** After `up --shards 1 --replicas 1` on a graph of 2 shards, no build started, and builds were reported as
  unavailable.
- **Cause:** The status used the served graph's shard count, and a shard without any server triggered no build.
- **Fix:** The build status has the leader's `serving.shards`. A build starts if the servers suffice for that count but
  not for the served graph.
- **Cost:** None.
- **Test:** `tests/server/test_status_problems.py`.

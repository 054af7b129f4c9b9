# memory4-1: a replica that had refused a version answered 503 after the switch

Found by an independent model-run test of the servers' memory (memory4-1).

**Symptom.** One of two replicas had the memory for one version only. During two builds and a rollback, it answered 731 of 2,129 reads with 503.

**Cause.** A switch needs one ready replica per shard. The other one must then stop answering from the old version, and can load the new one only after it has unloaded that.
Because the current version's load had an error, the next pending load did not wait for it, so both competed for the memory.

**Fix.** A server that lacks the memory for the current version forwards its reads, as a lagging one does. `/readyz` still fails. A refused version waits for
unloads before its next attempt, and a pending version waits up to 30 s for a refused current one. The same test then had no 503 in 6,374 reads.

**Cost.** A server that can never load the current version delays each publication by up to 30 s.

**Test.** tests/server/test_forwarding_without_memory.py, and `test_pending_version_waits_for_a_refused_current_one`.

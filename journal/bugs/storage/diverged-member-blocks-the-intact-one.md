# A diverged member kept the intact one from serving

**Found by** an independent model-run test of the storage members (members2-1). 0.5.0 served in the same runs.

**Symptom.** With one node excluded, a bit flipped in a second node's cluster ID, or in the ID of a lease that then ended. After a
restart of the intact node, writes and the status still got 503 when all nodes had run for 120 to 200 s.

**Cause.** The damaged member's revision fell behind, so the intact member got no comparable hash. Only a damaged `mod_revision` of a
rewritten key was [saved and reported](dispute-outlasts-an-exclusion.md).

**Fix.** That report now also covers the cluster ID, lease IDs, and the `mod_revision` of a key that was written once. Other failed
checksums aren't saved, because the report would outlast a value that gets overwritten. A report is obsolete if all members have the
same hash: a sole member with one never served again.

**Cost.** Two more reads of all keys after a comparison without the verdict "intact".

A moved data directory is [members2-3](moved-database-counts-as-a-copy.md).

**Tests.** tests/cluster/test_diverged_member.py.

# A dispute of two members outlasts the return of the third

**Found by** an independent model-run test of the fix for damage-9 (members1-2). Release 0.5.0 kept serving.

**Symptom.** With one node excluded, one bit of a lease ID was flipped in a second node's database. Writes and the status still
got 503 when the excluded node had been back for 150 s. Moving the damaged node's `etcd` directory aside ended that without loss,
but the status doesn't say which node is damaged.

**Cause.** No checksum covers a lease ID, so neither member serves. The returning node has discarded its database, and can't
read the catalog.

**Fix, for lease IDs.** etcd deletes a lease and its keys atomically. If neither a checksum nor a majority decides, a member with a
key whose lease doesn't exist now counts as damaged. The other member serves, the status names the damaged one, and it is replaced
once the third node is back. A copy still has no vote. In one run of the original case, writes succeeded 4 s after the third
node's start.

**Cost.** Two reads of all keys and a list of the leases per member and comparison, only during a dispute. No format changes.

**Open.** Damage to the revisions or version of a rewritten key still needs the operator, and so does a lease ID that turns into
that of another live lease. Neither database shows which is right, and a copy of either as the third vote would repeat damage-9.
No fix was tried for those. We didn't ignore differing lease IDs: only one member would delete the key when the lease ends, so
their revisions, which are the log's offsets, would diverge.

**Tests.** `test_damaged_lease_id_needs_no_operator_once_the_excluded_node_returns`, and the expected failure
`test_damaged_key_version_needs_no_operator_once_the_excluded_node_returns`.

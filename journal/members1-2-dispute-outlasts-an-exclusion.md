# A dispute of two members outlasts the return of the third

**Found by** an independent model-run test of the fix for damage-9 (members1-2). Release 0.5.0 kept serving.

**Symptom.** With one node excluded, one bit of a lease ID was flipped in a second node's database. Writes and the status still
got 503 when the excluded node had been back for 150 s. Moving the damaged node's `etcd` directory aside ended that without loss,
but the status doesn't say which node is damaged.

**Cause.** No checksum covers a lease ID, so neither member serves. The returning node has discarded its database, and can't
read the catalog.

**Open.** No fix was tried. A copy of either database as the third vote would repeat damage-9. A comparison of single keys could
resolve the differences that affect no answer.

**Test.** `test_damaged_lease_id_needs_no_operator_once_the_excluded_node_returns`, an expected failure.

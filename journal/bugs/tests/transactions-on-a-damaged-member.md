# Two assertions about damaged members had been removed

**Found by** a model-run review of weakened tests (weakened-2).

**Symptom and cause.** 0.5.0 dropped the tests that a comparison succeeds after one member's value is damaged, and that a node
stops if etcd's revision goes back. Both behaviors had regressed. The damaged member reported a failure for a transaction that
the others applied, and a running node accepted a cluster that had continued from old disks.

**Fix.** A failed transaction also reads each compared value, so its checksum is verified and another member answers. A client
rejects a response below a revision that it had seen before the request. If a majority answers so, the process restarts.

**Cost.** One more read in a failed value comparison. Damage to the revisions of a key that was written several times can still
decide a comparison on one member, until the next comparison of the hashes.

**Tests.** `test_process_restarts_if_etcd_lacks_a_revision_that_it_has_seen`, and the end of
`test_member_with_a_damaged_key_serves_nothing_after_a_restart_of_all_nodes`.

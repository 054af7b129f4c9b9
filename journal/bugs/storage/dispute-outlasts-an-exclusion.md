# A dispute of two members outlasts the return of the third

**Found by** an independent model-run test of the fix for damage-9 (members1-2). Release 0.5.0 kept serving.

**Symptom.** With one node excluded, one bit of a lease ID was flipped in a second node's database. Writes and the status still
got 503 when the excluded node had been back for 150 s. Moving the damaged node's `etcd` directory aside ended that without loss,
but the status didn't say which node was damaged. The revisions and version of a rewritten key had the same effect.

**Cause.** No checksum covers those fields, so neither member serves. The returning node has discarded its database, and can't
read the catalog. A copy of either database as the third vote would repeat damage-9.

**Fix.** If neither a checksum nor a majority decides, the field does. The winner serves, and the other member is replaced once the
third node is back.

| Field | Decision |
| --- | --- |
| Lease ID | etcd deletes a lease and its keys atomically, so a key whose lease doesn't exist is damaged. |
| `mod_revision` | etcd stores each record under its revision, so the file has that number twice. The node scans its own file, and confirms a mismatch by a read, because free pages hold obsolete records. |
| `version`, `create_revision` | Neither file shows which is right. But a higher value changes no answer of ours, so between otherwise equal databases it wins. The replaced member can thus be the intact one. |

A damaged `mod_revision` fails comparisons on one member only. The members' revisions then diverge, their hashes may not be comparable,
and a compaction can remove the evidence. The node therefore saves its finding, and reports it to its peers.

**Wrong guess.** We took `version` for a mere sign of existence, so that either member could win. The log's poller counts commits
with it, and a decrease could hide one.

**Runs** under writes, with the time from the third node's start to the next write:

| Flipped bit | Result |
| --- | --- |
| Lease ID (without load) | 4 s |
| An epoch's `mod_revision` on the leader | 4 s |
| The voter record's `version` on the leader | No write within that run's limit of 60 s; the members began to reopen their ports after 124 s. A second run took 51 s. |

In the last case the readmission rewrites the key. The databases then differ only in an old revision, which no rule decides, and
nothing is served until etcd compacts it.

**Cost.** During a dispute, three reads of all keys per member and comparison. After a comparison without the verdict "intact", a
read of the own database file into memory, at most at 2 MB/s on average. One field in the state file, whose version 2 is unreleased.

**Another live lease.** etcd's lease IDs are consecutive, so one bit could turn one into another, and both members looked intact. Nodes
now choose IDs with 62 random bits, so a damaged one doesn't exist. Leases of an earlier release end when their nodes restart.
We didn't ignore differing lease IDs: only one member would delete the key when the lease ends, so their revisions, which are the log's
offsets, would diverge. We didn't delete such a key either, because a server relies on its report's existence until its lease ends.

**Tests.** tests/cluster/test_damaged_revisions.py, and the two tests of
tests/cluster/test_damage_recovery.py whose names end in `once_the_excluded_node_returns`.

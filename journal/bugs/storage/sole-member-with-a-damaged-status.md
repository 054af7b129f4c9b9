# One damaged status value stops a sole member

**Found by** an independent model-run test of the fix for damage-2 (members1-3). Release 0.5.0 overwrote the value and continued.

**Symptom.** One bit of a server's value under `/known-nodes/` was flipped on a single storage node. After a restart, writes and
`backup` failed, although the event log was intact.

**Cause.** The client port opens only if every value is intact, and only a client could overwrite the damaged one.

**Fix.** Before its client port opens, a sole member deletes damaged values under `/nodes/` and `/known-nodes/`, and a damaged
`/log/status`. It revokes the affected node's lease, so that a running node registers again. It then checks all values again, so
any other damage still keeps the port closed. Omitting these keys from the check would have left their readers failing.

**Cost.** About 2 s per damaged value at the start. A node that is down is unlisted until it starts, as after its removal. The
build status and the servers' reports are not deleted, because builds and version switches depend on them. No format changes.

**Tests.** `test_sole_member_with_a_damaged_status_value_serves_the_other_keys` and
`test_sole_member_deletes_a_damaged_registration_and_revokes_its_lease`.

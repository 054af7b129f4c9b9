# One damaged status value stops a sole member

**Found by** an independent model-run test of the fix for damage-2 (members1-3). Release 0.5.0 overwrote the value and continued.

**Symptom.** One bit of a server's value under `/known-nodes/` was flipped on a single storage node. After a restart, writes and
`backup` failed, although the event log was intact.

**Cause.** The client port opens only if every value is intact, and only a client could overwrite the damaged one.

**Open.** No fix was tried. The check could omit values that nodes rewrite, if their readers tolerated the damage.

**Test.** `test_sole_member_with_a_damaged_status_value_serves_the_other_keys`, an expected failure.

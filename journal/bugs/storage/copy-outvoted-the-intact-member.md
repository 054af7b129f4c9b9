# A damaged leader and its copy replaced the intact member

**Found by** an independent model-run test of damaged disks (damage-9), after a review of this journal (journal-1).

**Symptom.** While one node was absent, one bit of a hide's `mod_revision` was flipped in the leader's database. The returning
node copied that database, both outvoted the third member, and the hidden item was served again.

**Cause.** No checksum covered a revision, a copy counted as an independent vote, and members kept serving during a dispute.

**Fix.**

- A key that was written once has `version` 1 and two equal revisions. The client checks that relation on every read, so any
  flipped bit in a segment's offset counts as a failed checksum. That needs no new format.
- A member whose database file has a new inode, as after a transfer from the leader, has no vote in a comparison until a
  majority of the other members has had its hash.
- A damaged or disputed member closes its client port, its node's copies don't count, and the status names the cause.

**Cost.** If two members differ, no checksum decides, and the third is absent or a copy, the cluster serves nothing until the
damaged revision is compacted or an operator empties one node. Earlier it served from both. The state file has version 2.

**Tests.** `test_copy_is_no_second_vote`, `test_two_members_that_differ_serve_nothing_until_a_third_decides` and
`test_any_flipped_bit_in_the_offset_of_a_descriptor_is_detected`.

**Wrong guess.** We first counted every member as a copy until all three had agreed once. A member of a new cluster, whose peer
had started 0.2 s later, then had no vote for 10 s, and damage in that time stopped the cluster. A first database is no copy.

# A member with a damaged log acknowledged writes

**Found by** an independent model-run test of damaged disks (damage-1), after a review of this journal (journal-2).

**Symptom.** With one node absent, a block of a second node's etcd log was zeroed. 100 events and a hide were acknowledged after
that node had noticed. The third then lost its disk, and the cluster resumed without them and without a problem. With a flipped
bit instead, it never resumed, and `recover` refused every combination.

**Cause.** The node only logged the damage. After a restart, it took the zeros for the end of an intact log. The excluded node
had moved its intact, older log aside, where `recover` didn't look.

**Fix.** The node saves the damage in its state file. While it runs, its copies don't count, so writes that need it get 503, and
the status names the cause. After a restart, its log counts as lost. If no log remains, `recover` continues from the newest
discarded one, and prefers an intact one. The mark ends if the files pass a later check, as after etcd has deleted the damaged file.

We rejected stopping the member at once. Its memory may have the only intact state, from which reads and a backup still work.

**Cost.** With one node absent and one damaged, writes stop. A sole node with a damaged log needs `recover` after a restart.

**Test.** `test_member_with_a_damaged_log_acknowledges_nothing_and_counts_as_lost_after_a_restart`. The tester's script requires
the acknowledgement, so it now ends with that 503.

**Independent check** by a model that did not write the fix. The script is wrong for this fix, because its own report accepts
a refusal. The test is as strict: it has the same faults, and requires the refusal, the reported damage and exactly the acknowledged
rows. `test_flipped_bit_in_a_needed_log_costs_no_write_if_the_other_disk_remains` covers the script's two options together.

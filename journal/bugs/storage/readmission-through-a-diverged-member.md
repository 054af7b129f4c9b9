# A readmission through a diverged member never ended

**Found by** the new test of members2-1, which failed in one of eight runs and took 105 s in another (members2-4).

**Symptom.** The returning node copied the damaged leader's database three times. The leader then stopped and logged its readmission,
but every node's voter record still excluded it, and it never started.

**Cause.** A damaged leader and its copy competed for the restart lock, and the copy often won. Changes of the voter record could use any
member. We infer from the saved records that the readmission read a diverged member's old record, and succeeded only there.

**Fix.** A member that reports diverging damage transfers its leadership, and executes exclusions only during a recovery. A stopped node
reads and changes the record through one peer, and avoids diverged members and unconfirmed copies.

**Failed attempt.** We first avoided copies only while a node reported damage. But the original's report ends with its discard, before its
copy has one, and an existing test failed. Before the first comparison after a flip, a diverged member can still be chosen.

**Cost.** One leader change. A readmission through a peer that fails is repeated instead of failing over.

**Test.** `test_member_whose_revision_fell_behind_is_replaced_without_a_third_vote` requires the transfer. No test forces the choice of the peer.

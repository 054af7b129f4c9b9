# One lost disk could stop a cluster until `recover`

**Found by** model-run reviews of this journal and of weakened tests (journal-17, weakened-7).

**First case.** A node that had just been readmitted, or had just helped to create the cluster, had no log yet. It counted as a
lost disk, so one really lost disk made a majority. Now it saves a flag before either step, and clears it with its first log. A
member with that flag has promised nothing, so it counts as lagging. A replaced disk has no flag.

Our first attempt left 1 of 12,000 simulated schedules stuck: `recover` makes an excluded node a voter without a readmission.
An empty node therefore also sets the flag during a recovery.

| Of 12,000 schedules | Needed `recover` after the last fault | Lost a write, or stayed stuck |
| --- | --: | --: |
| 0.5.0 | 495 | 0 |
| With the flag | 58 | 0 |
| With the changes below | 5, in which no node had an intact log | 0 |

**Second case.** A node returns during its exclusion, and helps to commit its own removal while a second node fails. The third
then loses its disk. The only log with the newest writes now belongs to a removed member, on which etcd exits. No check before the
removal can cover the time until its commit.

After such an exit, the node now appends one state record to etcd's log, with the commit index just below the removal. Raft needs no
durable commit index, and a crash just before the commit leaves the same state. If the quorum needs the member, it is elected,
replicates its log and commits its removal again. That exit is no longer a crash. We rejected `--force-new-cluster`, which
[can drop entries](../../decisions/storage/storage-recovery.md#how-to-exclude-a-node).

**Wrong guesses.** We took all 58 schedules for that case, but 59 remained after the first version of its fix. They showed two more:

- `recover` gave up one node while a second one's member was removed and not yet replaced, so etcd could never commit the recovery.
  Once all nodes answer and that member has failed to start, the nodes now repeat the recovery with all of them. No client was served in between.
- With five nodes, the cluster waited for a member under removal whose disk was really corrupt. If its log lacks the removal, it now
  counts as any lost disk.

Our first test on real members passed without the fix. It now makes the removed member the leader, which is certain to learn of the commit.

**Cost.** A field in the state file, and two synced writes per readmission. A member that fails during its exclusion reads its whole
log once. This is our only write to [etcd's files](../../decisions/storage/stock-etcd.md). It was run on 3.4.16 only. A version that takes its members from
the database instead of the log may exit again, and the cluster then waits for `recover`.

**Tests.** tests/cluster/test_interrupted_removal.py on real members, and `test_removed_member_with_the_newest_log_needs_no_operator`.
The case of five nodes was only simulated. The simulation may now call `recover` after its last fault only if no intact log exists, and
`test_identity.py` no longer waits for every log.

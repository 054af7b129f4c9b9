# One lost disk could stop a cluster until `recover`

**Found by** model-run reviews of this journal and of weakened tests (journal-17, weakened-7). **One of two cases is fixed.**

**First case.** A node that had just been readmitted, or had just helped to create the cluster, had no log yet. It counted as a
lost disk, so one really lost disk made a majority. Now it saves a flag before either step, and clears it with its first log. A
member with that flag has promised nothing, so it counts as lagging. A replaced disk has no flag.

Our first attempt left 1 of 12,000 simulated schedules stuck: `recover` makes an excluded node a voter without a readmission.
An empty node therefore also sets the flag during a recovery.

| Of 12,000 schedules | Needed `recover` after the last fault | Lost a write, or stayed stuck |
| --- | --: | --: |
| 0.5.0 | 495 | 0 |
| With the flag | 58 | 0 |

**Second case, still open.** A node returns during its exclusion, and helps to commit its own removal while a second node fails.
The third then loses its disk. The only log with the newest writes now belongs to a removed member, on which etcd exits. Continuing
without it could lose acknowledged writes, so the cluster waits for `recover`. The removal already requires that a majority of the
others has the log, and no check can cover the time between that answer and the commit. Using the log would mean rewriting it, or
`--force-new-cluster`, which [can drop entries](storage-recovery.md#how-to-exclude-a-node). We built neither.

**Cost.** A field in the state file, and two synced writes per readmission.

**Tests.** The simulation no longer calls `recover` for the first case, and `test_identity.py` no longer waits for every log.
`test_removed_member_with_the_newest_log_needs_no_operator` shows the second, and is expected to fail.

# Storage recovery: wait rather than guess

**Problem.** An independent stress test of 0.4.0 found two faults in [the earlier design](old-disk-recovery.md).

- Replacing disks one at a time lost all 12,000 events. A node voted as soon as etcd had caught up, only the controller
  copied segments, and the count of missing copies was the controller's last pass, which never expired.
- With one old disk and one absent node, the cluster continued after 30 s. It served a deleted user and an older version
  without a flag. Forks, witnesses and salvage limited that damage, and reached into every layer to do so.

The rule is now in [the guarantees](../../../docs/guarantees.md#storage-recovery). Waiting is simple. The hard part is the
exclusion, without which one dead machine would turn every later restart into a task for an operator.

## How to exclude a node

An excluded node must not vote even if its etcd was only paused, and the quorum must stay a majority of all nodes.
Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Record it, and don't start that member | A paused member resumes and votes before its supervisor can stop it. |
| Give the member a wrong peer URL | The member itself still connects to the others. |
| Remove the member | Five nodes less two have a quorum of two. With three, the loss of a second disk needs `--force-new-cluster`, which drops the entries above the unsynced commit index. |
| **Replace it with a voting member that has never started** | The quorum size stays. The new ID has promised nothing, so an empty start under it is ordinary Raft. |

The replacement also made learners unnecessary. A node with an empty or damaged disk excludes itself, copies the segments,
readmits itself and starts. That is one path for all four kinds of return, without a promotion or a learner's timeout.

An exclusion takes four commits: the intent, the removal, the addition and the result. Each step names a member ID or is
a compare-and-swap, so any node can finish it, and a late step is harmless. A lock with a lease would not survive a pause.

## The simulation

`tests/support/storage_simulation.py` runs both state machines on a model of Raft, with kills, pauses, cut links, lost
requests, old, empty and corrupt disks, and `recover`. Any node that misses one request counts as absent there, so safety
doesn't rest on the 10 s. It was written before the code that does I/O, and found these faults in our drafts:

| Draft | Result | Change |
| --- | --- | --- |
| Remove a member as soon as the intent is committed | 968 of 12,000 schedules ended without a quorum. A member that has returned can help to commit its own removal while the third one is down. | A majority of the others must run, with the intent and the log up to it. |
| That condition alone | 1,342 of 12,000: an empty third node can't exclude itself behind the blocked intent. | The leaving member stops, and starts last. |
| "Starts last" | 6 of 12,000 lost a write: two lagging members could start while the newest log had only announced its start. | One vote of the majority is always reserved for the newest log. |

Three of the ten mutations survived about 4,700 random schedules each: no sync of a readmission, an old disk beside an
excluded member that still runs, and the exclusion of a node that is just starting. Each needs five or more faults in order.
Some schedules now begin with one of those sequences, with random interleavings, and the mutations fail within 304 schedules.

20,000 schedules of the final rule had 560,008 faults, 68,366 lost disks, 64,891 exclusions and 12,887 recoveries. None
lost a write that the operator had not given up.

Two cases need `recover` although all nodes answer, and the simulation allows for them. A readmitted node has no log
for a moment, so one lost disk can leave a majority without one. And a node that helped to commit its own removal can be
left with the newest log, if the third fails within that request and the second then loses its disk. The
schedules place faults in such windows on purpose, and needed 870 recoveries after their last fault.

## Segments

Each node now repairs and scrubs its own copies, and the controller's repair is gone. The status asks the nodes directly.
A figure under a lease would outlive a wiped disk by up to 10 s, and the stress test had lost the log within 2 to 4 s.

- A writer can upload to a majority, pause, and commit after one of those disks has been replaced. The catch-up therefore
  ends each epoch whose uploaded file it lacks, and the writer uploads again.
- A node that hasn't caught up saves uploads but answers 503, so its copies don't count and it doesn't fall behind.
- A segment that no voter has doesn't block a catch-up. Otherwise one lost file would keep every restarted node out.

## `recover`

The members first start on their check ports. One transaction renumbers the current version and rewrites the cluster ID's
key, the node is excluded, and only then do the client ports open. Letting the controller republish, as the salvage did,
would serve the old number meanwhile. Offsets are etcd's revisions, which a running etcd can't skip, so lost ones are reused.

A process that has seen lost revisions holds offsets, caches and leases from them. Its next request fails the comparison
on the ID's key, and it re-executes itself, so that it needs no service manager.

## Results

All on one machine with 32 cores and a load average of 25 to 45, with etcd 3.4.16.

| Test | Result |
| --- | --- |
| The stress test's 24 back-to-back disk replacements, and 3 with the controller paused | No event lost. With the controller, a node was up after 2 to 11 s. |
| Its old disk and absent node | 503 for all 75 s. After `recover`, version 1,000,001 was served within 6.5 s. |
| 26 faults of storage nodes under the checker's load | No violation in 134,428 operations. One node's fault paused ingest for at most 3.2 s. |
| 16 more, with power cuts, database transfers and damaged databases | No violation in 125,426 operations. `recover` took a crash of all storage nodes to the next write in 19 s. |

Three idle storage nodes of each release ran side by side, and were all killed and restarted three times:

| Release | Idle cores | First write, s | All members answer, s |
| --- | --- | --- | --- |
| 0.4.0 | 0.058, 0.056, 0.052 | 2.1, 2.3, 3.1 | 2.2, 2.3, 3.5 |
| This one | 0.059, 0.059, 0.054 | 2.5, 3.3, 2.0 | 2.9, 3.9, 2.4 |

## Wrong guesses

- We first verified every member on its check port, and then restarted it with the client port. Without a third member,
  each restart ended the quorum again: three nodes were up 10.1 s after a kill of all (one run). A member that the quorum
  needs now serves at once, and is compared right afterward.
- A node that had just been readmitted was excluded again, because its peers' last polls still listed it as absent.
  A request from a node now counts as its answer.

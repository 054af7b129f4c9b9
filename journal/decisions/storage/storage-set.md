# Changing the storage set

**Problem.** 0.5.1 fixed the storage nodes at a cluster's creation. Growing from one node to three, or replacing a host under a new name, took a restore into
a new cluster. The list was in every node's file, the [admission rules](storage-recovery.md) counted its positions, and the node certificate named its hosts.

## The protocol

The voter record has the addresses of all past and present nodes, and no index is used twice. A change is one record in three stages, which the storage
nodes advance by compare-and-swap. The command only starts it and polls, so an interruption needs no handling, and a second change finds the first.

| Stage | Work |
| --- | --- |
| Copying | The new node copies the log, and repeats that until a pass is short. It has no member, and gets no uploads. |
| Switching | etcd's members change, and one transaction stores the new set. |
| Settling | The nodes repair their copies, also from the leaving node, until a majority of the new set has each segment and the record. Then the leaving node erases its disk. |

A replacement is an exclusion whose new member has another address, so the quorum keeps its size, and the old node may be dead. The new node starts
excluded, and readmits itself like any empty one. So does a node that makes an even set odd.

**The fence.** A commit requires that the set's key is older than the commit's epoch, and an epoch's start reads the set. That needed no new state. Ending all
epochs at a change would have been shorter, but a writer could then not tell whether its last commit had been applied.

## A quorum of two possible sizes

Between 3 and 4 members, etcd's quorum changes at a moment that no record can share. After a crash there, admission doesn't know how many nodes to start.

| Option | Verdict |
| --- | --- |
| Start the larger majority | Two lagging members with the smaller configuration can elect each other. The simulation loses a write. |
| Start the smaller majority | Stuck if etcd needs the larger one. |
| Find the change in the log files | Not built: an entry in a log doesn't show whether the member has applied it. |
| **Apply the rules to the smaller set, and let the further node vote in addition** | It counts only in a configuration whose quorum then still includes the newest log. |

An exclusion in an even set has the same window. If that node is lost too, and the other logs all differ, the cluster waits for `recover`.

A log from before the last change has another quorum: a former sole member elects itself. So such a log is discarded. If no current node has told
its owner, nothing shows that, which is the documented limit for a majority of old disks. A sole node waits 1.5 s at its start to be told, and clients refuse an older set than they know.

etcd's learners would let a new member catch up and be verified before the quorum counts it. They refuse linearizable reads, on which the supervisor's checks
rest, so we didn't build that. The price is most of the long gaps below.

## The simulation

`ChangeSimulation` adds an operator to the earlier schedules, starting from 1, 3 or 5 nodes. It ran before the code with I/O was written, and found these faults in drafts:

| Draft | Result | Change |
| --- | --- | --- |
| The further node may always start | 2 of 1,000 schedules: without a log, it took the member that replaced it, and voted while excluded | It needs its log, unless its member is never replaced. |
| No way out of the wait above | 1 of 10,000 stuck | `recover` can give that node up. |
| Any recovery may start all members | 1 of 3,000 lost a write that the operator had not given up | Only one that gives that node up. |
| A recovery forgets a removal | 1 of 3,000: an even set committed on a minority | It stays if the member is gone. |
| A switch continues after a recovery | 1 of 4,000 stuck: it blocked the exclusion of the abandoned nodes, which it needed | A recovery undoes a switch that has not removed a member. |

10,000 further schedules lost two writes. One had lost two disks of four, which is no minority, so the model was wrong. The other had no change of the set, and
0.5.1 has that fault too: a disk from the history that `recover` had given up returned with a higher term, and won the next restart. A node that has missed a
recovery now discards its log.

12,000 schedules, before the last change under the wrong guesses, had 11,490 completed changes, 336,030 faults and 48,281 lost disks, and lost no write. They
called `recover` 67 times after their last fault. 6,000 schedules after that change lost none either. Three mutations fail in them. Three others survived 2,500 schedules each, so those rules rest on reasoning: an obsolete log is discarded, no lagging
member starts beside one, and a new node starts excluded.

## How processes learn the set

About 70 places read `cluster.storage_nodes`. Its value is now a sequence that follows the cluster, so only the six that kept something derived from it changed. A
pickled task carries the current set. Each node and ingest process polls etcd every 2.5 s, asks the nodes that it knows if that fails, and saves the result. A comparison in
every transaction would have needed no poll, but an idle process would have missed the replacement of all its nodes.

etcd checks a peer's host against its certificate, and no flag turns that off for the connecting side. So `init` now keeps the authority's key. For an older
directory it adds a second authority, which costs one rolling restart.

`coengage up` derives its ports and socket names from positions in the list, so its set stays fixed.

A running build's replaced segments are not in the catalog, so a new node doesn't copy them. If two changes in one build remove their copies, the build fails and is repeated.

## Results

`python -m tests.faults.set_campaign` goes from 1 node to 3, 5 and 3, and replaces each host, under the history checker's load. One machine with
32 cores and a load average of 30 to 135, mutual TLS, etcd 3.4.16. A gap is the longest time without an acknowledged write during a change.

| Run | Operations | Gaps of the nine changes, s | Violations |
| --- | --- | --- | --- |
| `--no-faults` | 78,103 | 0.5, 0.3, 0.5, 0.5, 1.3, 1.6, 0.5, 0.4, 1.7 | None |
| `--seed 1`, an early version | 114,527 | 0.4, 0.3, 2.2, 0.3, 0.9, 1.5, 1.8, **18.4**, 0.3 | Availability: a server's restart at the highest load exceeded the allowed 60 s |
| `--seed 2`, an early version | 113,406 | 0.5, 0.5, 1.2, 0.6, 1.1, **41.0**, 1.5, 1.4, **7.8** | None |
| `--seed 2` | 103,742 | 0.5, 0.4, 2.1, 0.5, 1.4, **12.7**, 1.5, 0.5, **9.0** | None |
| `--seed 3` | 88,972 | **9.2**, 0.3, 0.3, 0.3, 1.3, **15.8**, **12.4**, **7.9**, 1.7 | None |

No write was lost, and no call of the Python client failed. **The bold gaps miss the target of one election.** Each fault hit a node that the quorum needed in those seconds:

| Fault | Why writes waited |
| --- | --- |
| A remaining node of three, just after a replacement's switch | The new member had not started, so two of three were missing until the node returned. |
| An old disk on a remaining node, while four became three | A switch blocks exclusions, so that node rejoined only while the leaving one had stopped. |
| The second of two nodes | Both are the majority. |

Three storage nodes that 0.5.1 had created and filled opened, got a second authority, and had one node replaced (one run).

## Wrong guesses

- We expected the obsolete-log rule to cover a former sole member's snapshot. In the first real run, that member had started before its peers' first request, joined
  the real leader with its own entries, and passed the comparison. A sole node that has missed a switch now discards its member.
- A leaving member stopped at once, like an excluded one. With another node down, it then started and stopped every 6 s, which was the gap of 41 s. It now votes until the
  others can remove it.
- A cancelled node kept copying, because nobody polls a node outside the set. It now polls the others.

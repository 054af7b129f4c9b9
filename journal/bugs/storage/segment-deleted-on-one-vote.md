# One flipped bit deleted a segment from all disks

**Found by** an independent model-run test of damaged disks (damage-2).

**Symptom.** One bit of a descriptor's key was flipped in one stopped node's database. After a restart of the cluster, the
controller deleted that segment's file on all three nodes: 1,300 acknowledged events, without a problem in the status.

**Cause.** A member that the quorum needed served clients before its database was compared. etcd indexes the damaged key at
its start, so a read of the prefix omits it, and no checksum is evaluated. Garbage collection trusted that one read.

**Fix.** Every member starts on its check port, and restarts with the client port once a majority has its hash. Unless a
majority of the *other* members has it, the member also reads all its values, which covers a sole node. Two members that differ
both stay closed, and a third starts without waiting for the catalog, so that it can decide. Separately, a file is deleted only
if each member of a majority has no epoch, descriptor or pin for it. Those are reads of single keys, not of the whole catalog.

**The other deletions.**

| Deletion | Evidence |
| --- | --- |
| A discarded etcd directory | It was deleted once the new member served. Now a majority of the others must have the new member's hash. |
| A descriptor, in `recover` | All remaining nodes list their files. Unchanged. |
| A descriptor, in a merge or expiry | Checksummed descriptors, and a transaction that each member evaluates. Unchanged. |
| A corrupt copy of a segment | It is only replaced, by a verified download. Unchanged. |
| Another cluster's files | They are moved aside. Unchanged. |
| Files in the archive | The same single read. `EtcdClient.read_from_majority` serves both collectors. |

**Cost.** After a kill of three idle storage nodes, the first write took 4.9, 4.4, 5.4 and 5.3 s, against 3.3, 3.1, 4.9 and 3.7 s
with 0.5.0. All were up after 5.5, 5.7, 12.5 and 6.3 s, against 4.0, 3.8, 5.2 and 4.2 s. The releases ran one after the other, at a load
average of 30. A sole node with a damaged value no longer starts serving.
A pass that finds garbage sends three more reads to each member.

**Tests.** `tests/log/test_garbage_votes.py`, and the restarts in `tests/cluster/test_damaged_members.py`.

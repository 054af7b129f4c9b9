# Everything knows its cluster

**Problem.** An outside check of 0.4.0 reproduced six faults with one cause: nothing recorded which cluster or node it
belonged to.

| Sequence | 0.4.0 | Now |
| --- | --- | --- |
| A second cluster runs for 15 s with the same `log.merged_directory` | All three copies of the first log are deleted: 12,000 of 12,000 events | The second cluster refuses to start |
| `log.merged_directory` is set on an existing cluster | The log is unreadable, and 0 copies are reported missing | The node names both directories and exits |
| A re-created cluster restarts with one disk of its predecessor | No answer for 180 s | All 12,100 events; the disk is quarantined |
| A server is paused while its cluster is re-created | 87 and 98 responses from the old graph | 0; the server exits |
| A server lists one of three storage nodes | It acknowledges one copy, and 1,000 events are lost | It exits without an acknowledgement |
| A storage node starts from a copy of another one's disk | etcd panics, and ingest can stop | The copy counts as empty |

`tests/cluster/test_identity.py` and `test_joining.py` have these cases.

## Binding requests to etcd

| Option | Result |
| --- | --- |
| Compare the `cluster_id` of etcd's response headers | Free, but etcd derives it from the member URLs and a token, so a cluster that is re-created from the same files has the same ID. It also arrives after the write was applied. |
| Poll our ID | Leaves a window of wrong answers after a pause. |
| Wrap each request in a conditional transaction | Not built: a transaction with a nested one does not count as read-only, so each read would go through the Raft log. |
| Verify each new connection | Not built: it needs a request inside aiohttp's private connection hook. |
| **Add a comparison of the ID to each transaction** | Chosen. It is atomic with the write, and ranges, puts and deletes become one path. |

Sequential reads of one key from one member of etcd 3.4.16, in three alternating runs of 4,000 on a busy machine:

| CPU-µs per read | Client | etcd |
| --- | --- | --- |
| A plain range request, not decoded | 693, 684, 564 | 965, 950, 810 |
| A transaction with the comparison, decoded and verified | 867, 889, 629 | 1,365, 1,338, 995 |

So the smallest request costs etcd 23 to 41% more, which is more than we expected. A response under a version lease needs
no such request. If etcd's load ever limits a cluster, verifying each connection is the option to build.

A client gives up only when a majority of the members returns another ID. Otherwise one misconfigured storage node that
started its own cluster would stop every running server.

## Nodes start before they know the ID

A server must answer 503 and the status during an outage of etcd, and empty storage nodes must talk before a quorum
exists. So a role starts at once, and only its etcd requests and its peers' uploads and deletions wait for the join. The
identity is one value per process. Passing it as an argument would have reached every owner of a connection, including
pickled build tasks, and it becomes known only after they are created.

The connection handshake now also runs without secrets and inside TLS, and carries the identity. An unknown identity
matches any other, for empty storage nodes and for `backup`. A node connects to an unknown one only at a storage address.

## Quarantine or refusal

Refusing a foreign data directory is the simplest rule, and fails in two cases:

- After a restart of all storage nodes, the cluster waits until each one answers. A node that exits would make two intact
  nodes wait for an operator, although an empty disk would not.
- After a restore, every server and worker has the old cluster's disk. That worked in 0.4.0.

So a node renames the foreign files and starts empty. A storage node does so only when the others are a majority with one
identity: two swapped disks then stay as they are. The cost is disk space until an operator deletes the files. A merged
directory is refused instead, because its owner may only be stopped. A copy from the same cluster loses only its etcd
directory: we first moved its segments too, which would have kept deleted users' events forever.

A directory names its storage node by index, not by `node.name`: renaming all nodes would otherwise empty all disks.

## Upgrades

A disk of 0.4.0 has no ID, but records etcd's own cluster ID. That is the second field of an identity, the origin. A new
cluster's origin is `new`, so it tells such a disk from an empty one before any etcd starts. Merged directories and graph
files are adopted if etcd lists one of their names, which have random parts. The storage list is the one that a majority
proposes. `up` may change its ports between runs, so there the list holds only the count.

A cluster that an installed 0.4.0 had filled, merged and backed up started with all nine directories adopted, the same
response from version 1, and its backup's log ID as the cluster ID. The next backup continued in the same destination.

**Not covered:** Raft connections carry only etcd's own ID. A member of a previous cluster that is still running on another
machine, with the same secrets, names and `bootstrap_until`, could reach the new members. Dask connections carry no ID
either: a worker learns the scheduler's address only from its own cluster's etcd.

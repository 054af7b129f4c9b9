# An election in etcd delays a crashed node's `down` state

Found by an independent model-run test of the core (core7-2).

**Symptom.** A server was killed, and a storage node 5 s later. In two of three trials, the status listed the server as `up` for 17 s
instead of at most 10. After a restart of all storage nodes, that lasted for 11 s after the first status. An earlier checker had
seen this, and its margin after a storage fault had then been raised.

**Cause.** `down` means that the node's lease has ended. etcd doesn't replicate renewals, so each new leader restarts all leases.

**Fix.** A node's record holds the Raft term of its last renewal, so each node rewrites it once per election, within 2.5 s. A record with an earlier term shows that
its lease proves nothing. The status then probes that node, and lists it as `down` unless it completes a handshake within 2 s. Controllers had no
listening port for that, and now have one. No clocks are compared.

Under `up`, we paused a server and a controller, and killed all storage nodes 3 s later. In three trials each, side by side on a busy machine, 0.5.1 listed both as `down` after
22.8, 22.4 and 22.6 s. Now the first status that answers does, after 13.8, 11.5 and 11.3 s. No running server, controller or worker was listed as `down`.

**Rejected: a stored heartbeat time.** The age of a heartbeat survives an election only if each one is a write. We measured the CPU time of three etcd members for one heartbeat
of each of 1,000 nodes, in three alternating runs on a busy machine (journal/experiments/heartbeat_cost.py):

| Heartbeat | CPU-s per round |
| --- | --- |
| Renewal of a lease | 0.62, 0.62, 0.61 |
| Write | 1.90, 1.45, 1.53 |

With a round every 2.5 s, writes would take 0.6 cores more, and 400 revisions a second in the Raft log that also commits events. After an outage of etcd, every running node's heartbeat is old
too, and a wrong clock would mark a node as down. A grace period after the election, instead of the probe, still adds several seconds to the 10.

**Cost.** Nothing between elections. After one, a read and a write per node, and each status request probes the nodes that have not renewed yet.

**Limit.** The controller still acts on leases, so an election delays its reaction to a silent node by up to 10 s.

**Test.** `test_only_a_silent_node_is_down_after_an_election_although_both_leases_remain` in tests/cluster/test_membership.py.

# An election in etcd delays a crashed node's `down` state

Found by an independent model-run test of the core (core7-2). It is open.

**Symptom.** A server was killed, and a storage node 5 s later. In two of three trials, the status listed the server as `up` for 17 s
instead of at most 10. After a restart of all storage nodes, that lasted for 11 s after the first status. An earlier checker had
seen this, and its margin after a storage fault had then been raised.

**Cause.** `down` means that the node's lease has ended. etcd doesn't replicate renewals, so each new leader restarts all leases.

**Fix.** None was attempted. The status would need a probe of every node, as it has for storage nodes, or an etcd write per renewal.

**Test.** `test_node_that_is_silent_for_its_lease_period_is_down_after_an_election` in tests/cluster/test_membership.py is expected to fail.

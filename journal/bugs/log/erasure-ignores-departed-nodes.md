# Erasure was reported while departed nodes still held the user

**Symptom.** `erased_offset` passed a deletion although a server that had left by SIGTERM still had that user's ID and history on its disk.

**Fix.** Leaving moves the node's record to `/departed-nodes/`. Erasure waits for it, and the status names it while a deletion is pending.
Registering again, or `coengage remove-node`, deletes the record. `coengage up` does that for the nodes whose files it has deleted.

**Rejected.** Deleting the files at SIGTERM: the node can't tell a restart from a removal, and every restart would download the graph again.

**Cost.** Scaling down needs one command per node before erasure is reported. A node that returns under its name with another disk hides the old disk.

**Test.** `test_erasure_waits_for_a_departed_node_until_it_returns_or_is_removed` in tests/cluster/test_membership.py.

# A hide or a new version ended a server that lacked file descriptors

Found by an independent model-run test of the core (core7-3), after the fix of [core6-1](descriptor-shortage-ends-server.md).

**Symptom.** While `prlimit` kept a server's main process from opening files, it exited with 1 at its first hide, or at a new version.

**Cause.** PyArrow imports `pyarrow.acero` at the first `group_by`. The deletion of unused builds lists a directory. Either `OSError`
ended the node.

**Fix.** The module is imported at the start, and a failed listing is repeated at the next poll.

**Cost.** 3 MB of resident memory and 30 ms at the start.

**Test.** tests/server/test_descriptor_shortage.py. On a cluster, such a server outlasted an event, a hide, an upsert, a deletion, a
retraction and a build request. A controller or storage node still exits with 1 if it needs a descriptor to start a term or etcd.

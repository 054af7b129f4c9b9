# Full stops counted as crashes

**Found by.** An independent model-run test of the operator's tools (tools2-9).

**Symptom.** After three stops of all nodes with SIGTERM, the status said `server-0 has restarted after 3 crashes`. A recovery's restart counted too.

**Cause.** Only leaving etcd's list showed an orderly stop, and etcd had stopped first.

**Fix.** A node that stops on request leaves the empty file `stopped` in its data directory. The next process deletes it, and counts no crash.

**Cost.** None.

**Test.** tests/cluster/test_orderly_stops.py.

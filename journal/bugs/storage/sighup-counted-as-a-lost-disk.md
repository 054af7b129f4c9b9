# An exit by SIGHUP counted as a lost disk

**Found by** an independent model-run test of the storage nodes (members1-4). Release 0.5.0 has it too.

**Symptom.** After SIGHUP to its etcd process, a node discarded its intact log, and was excluded and readmitted.

**Cause and fix.** The list of signals that say nothing about the disk lacked SIGHUP, and now has it. That costs nothing.

**Test.** `test_exit_by_sighup_is_no_damage`.

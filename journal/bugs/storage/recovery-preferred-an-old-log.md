# A recovery preferred an old log to a complete one

**Found by** an independent model-run test of the fix for damage-1 (members1-1). Release 0.5.0 lost nothing in the same run.

**Symptom.** With one node excluded, 100 events and a hide were acknowledged. One bit of a second node's etcd snapshot file was
flipped, and the third lost its disk. After the `recover` that the status advised, all those writes were gone.

**Cause.** Any damage marked the discarded log as damaged, and `recover` prefers an intact log, however old. But etcd can
start from an earlier snapshot file.

**Fix.** The verifier reports the snapshot file only after the log files have passed, and such a log is discarded as intact.

**Cost.** None. The case still needs `recover`, unlike in 0.5.0. If the log files themselves are damaged, `recover` still gives up
all writes since the exclusion.

**Test.** `test_recovery_continues_from_the_newest_log_if_only_its_snapshot_file_is_damaged`.

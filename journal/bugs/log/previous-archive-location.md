# A previous archive kept a user who was reported as erased

**Found by.** An independent model-run test of the operator's tools (tools1-5).

**Symptom.** After `log.archive` changed, the old checkpoint had the ID, with no pending deletion and no problem.

**Cause.** etcd didn't record the location, and the collector forgot a checkpoint whose files were absent.

**Fix.** The archive's state stores the location without credentials, and its earlier values. The controller deletes
this cluster's checkpoints there. Bundles there are a problem, and `erased_offset` waits until the operator has deleted
them. A probe file first rules out that both values lead to the same files, so the status never advises deleting the
only copy.

**Cost.** The archive's state has format version 2. A location that can't be read is reported for 7 days and then
forgotten, since its service may be gone. An unmounted directory looks deleted. A change under 0.5.0 is unknown.

**Test.** tests/archive/test_archive_relocation.py.

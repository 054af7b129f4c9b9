# An unmounted archive ended the controller's scan for a deletion

**Found by** an independent model-run test of the write path (writes2-1).

**Symptom.** A user with an archived, future-dated event was deleted while the archive's mount point was empty for 15 s.
The event was resent 20 s after the mount's return, and was in the next version.

**Cause.** The scan took each missing file for a lost one, and marked the deletion as complete.

**Fix.** It omits a part of a bundle only if the archive has its owner file before and after that read.

**Cost.** Erasure waits for the mount. The segments beside a damaged one are read twice.

**Test.** `test_completion_waits_for_an_unmounted_archive` in tests/log/test_deletion_scan_faults.py.

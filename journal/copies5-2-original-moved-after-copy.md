# A copy deletes the merged segments of an original that has moved

Found by an independent model-run test of the fixes for copies and keys (copies5-2). It is open.

**Symptom.** A data directory was copied, renamed, run at its new path, and stopped. The copy then started with the same `log.merged_directory`,
and without any request deleted all three copies of a later segment with 6,000 events.

**Cause.** The check of [copies4-1](copies4-1-copy-shares-merged-directory.md) looks only at the path from which the node was copied.

**Fix.** None was tried. The merged directory would have to record which data directory last used it, as the archive's claim does.

**Test.** tests/archive/test_copy_detection.py, an expected failure.

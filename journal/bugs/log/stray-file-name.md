# A stray file name stopped the deletion of segments

**Found by.** An independent model-run test of the storage nodes and the archive (durability-5).

**Symptom.** With `notes.txt~` among the segments, a node kept hundreds of replaced files, and nothing was erased.

**Cause.** The name was listed as garbage, and each deletion request ended at it.

**Fix.** Listings omit invalid names, and a deletion continues after a failure. Such a file may be an editor's copy of a
segment, so it stays and is a problem in the status.

**Cost.** None.

**Test.** tests/log/test_maintenance_progress.py.

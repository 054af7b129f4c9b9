# A copy of a node deleted the original's merged segments

**Found by.** An independent model-run test of the operator's tools (tools2-1).

**Symptom.** The data and merged directories were copied with `cp -a`, and the copy started with its own `log.merged_directory`.
The original lost all three copies of its 3,000 events, whether it was running or stopped. Release 0.5.0 deletes no old segments.

**Cause.** Since storage-8, a node deletes the segments in the directory that its `owner.json` names, if the new one has equal files.
A copy can't be told from a move.

**Fix.** A node deletes old segments only inside its own data directory. Otherwise it exits, and names the step for each case.

**Cost.** After `cp` between two merged directories, the operator deletes the old files.

**Test.** tests/cluster/test_copied_merged_directory.py.

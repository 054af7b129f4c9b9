# A deleted user stayed in the directories of unused nodes

**Found by.** An independent model-run test of recovery procedures (recovery-7).

**Symptom.** After `up` resumed with fewer replicas and workers, 3 files had the ID, with no pending deletion.

**Cause.** Nothing removed the files of the nodes that `up` no longer ran.

**Fix.** `up` deletes the `files` directory of each such server and worker, under its lock. The manual has that step for
other clusters.

**Cost.** Those nodes start empty if the counts are raised again.

**Test.** tests/api/test_erasure_report.py.

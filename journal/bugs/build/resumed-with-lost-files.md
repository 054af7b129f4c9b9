# A retry resumed a build whose files were lost

**Found by** an independent model-run test of the changes to builds (graphs2-3).

**Symptom.** Near the deadline, both copies of some serving files were deleted on running workers. The servers rejected the graph, and the retry
proposed the same files and failed too, in 2 of 2 runs.

**Cause.** After a rejection, a file counted as lost only if its holders were unresponsive. The workers still had all task results.

**Fix.** The controller also asks the holders for their files. If none has one, the build restarts at once.

**Cost.** One listing per worker after a rejected publication. For corrupt copies, see [builds3-1](resumed-with-corrupt-files.md).

**Test.** tests/controller/test_lost_serving_files.py.

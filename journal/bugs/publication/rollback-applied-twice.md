# One rollback request rolled back twice

**Found by.** An independent model-run test of recorded request histories (history-1).

**Symptom.** A paused server resumed after its rollback was undone, and rolled back again (3 of 3).

**Cause.** It took a higher version with the original graph for a republication, and repeated the request.

**Fix.** A republication keeps the previous version's record, and a rollback replaces it. The request is renewed only while that
record is unchanged, by a conditional write. The first write is ordered like a build request (followup-2).

**Cost.** None.

**Test.** tests/controller/test_rollback_once.py.

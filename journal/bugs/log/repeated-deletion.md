# A repeated deletion was reported as erased

**Found by.** An independent model-run test of the durable log (storage-2).

**Symptom.** After two deletions of one user and no build, `erased_offset` covered the first, while 6 files had the ID.

**Cause.** The monitor inferred that no version predates a deletion from the absence of its record's ID, but a merge
drops a superseded record. It never looked at servers or workers.

**Fix.** `erased_offset` is bounded by the retained versions' offset. It also waits until every live or down server and
worker lists no directory of an older build.

**Cost.** A crashed server or worker keeps deletions pending until it returns or is removed. A node that has left the
cluster is not checked.

**Test.** tests/api/test_erasure_report.py, which searches all nodes' files, with a paused worker.

# A running build published retracted events

Found by an independent model-run test of builds (builds-1).

**Symptom.** A version that was published 14 to 17 s after a retraction had 12,800 retracted events, which no graph had held before.

**Cause.** Only a held graph was compared with later retractions, and only before its publication began.

**Fix.** Every write of the publication is conditional on the newest retraction that the controller has read. Before it, the controller
checks the proposed graph against the retractions since its cut. That covers builds, held graphs and unforced rollbacks. A pending
version that predates a retraction is proposed again, so its live state is replayed. A running build makes the same check twice a
second, and restarts from a new cut without counting as failed.

**Cost.** A retraction that may cover a build's cut discards its work, and any retraction repeats a running load. An unreadable
retraction counts as covering. `RollbackRequest` has the new optional field `is_forced`.

**Test.** tests/controller/test_retracted_versions.py saves a retraction just before the commit.
tests/controller/test_removal_builds.py retracts during a real build.

**Rejected.** Deciding by the segments in the log alone: retention can delete a segment whose events are still in a graph.

# A paused server resumed a live state with retracted events

Found by independent model-run tests of request histories (history-6) and of forced rollbacks (followup-1).

**Symptom.** A server that was paused across a retraction and a rollback returned all 10 retracted items under the same version as its
clean peers.

**Cause.** A standby was resumed if its graph and shard matched. The controller assumed that every server had loaded the retraction's
version in between.

**Fix.** A standby records the retractions that its live state reflects. For a version with later ones, the server keeps the image and
replays the log. The controller's special case for rollbacks is gone, so a forced rollback no longer shows retracted live events for a
moment.

**Cost.** A rollback across a retraction waits for a replay.

**Test.** tests/controller/test_retracted_versions.py: `test_standby_keeps_its_live_state_only_without_a_retraction`.

# With `log.retention` and a paused feed, one deletion published an empty graph

Found by an independent model-run test of the core under faults (core4-1).

**Symptom.** No event arrived for `log.retention`, and then one user was deleted. The graph went from 15,000 events to 0, recommendations
were empty, and the status listed no problem.

**Cause.** Retention had deleted the events of the [backdated](builds-8-retraction-with-empty-window.md) window. The aggregates still had
them, but a build discarded aggregates that exceed the log, which repairs states of release 0.5.0.

**Fix.** A backdated build keeps such aggregates. The check for a retraction of expired segments now also covers the archive's checkpoint,
which is older than the last published cut.

**Cost.** After a retraction that may cover those events, or the loss of the aggregates and the checkpoint, the graph still has only what the log has.
That is open, with an expected failure. Those events have no other copy then, and a build that fails would keep the deleted or retracted ones.

**Test.** `test_deletion_keeps_the_served_events_that_retention_has_deleted` in tests/controller/test_removal_builds.py.

**Rejected.** Keeping the served window in the log: its events would stay beyond `log.retention` without a limit.

# With `log.retention` and a paused feed, one deletion published an empty graph

Found by an independent model-run test of the core under faults (core4-1).

**Symptom.** No event arrived for `log.retention`, and then one user was deleted. The graph went from 15,000 events to 0, recommendations
were empty, and the status listed no problem.

**Cause.** Retention had deleted the events of the [backdated](retraction-with-empty-window.md) window. The aggregates still had
them, but a build discarded aggregates that exceed the log, which repairs states of release 0.5.0.

**First fix.** A backdated build keeps such aggregates. The check for a retraction of expired segments now also covers the archive's checkpoint,
which is older than the last published cut. After a retraction, or the loss of the aggregates and the checkpoint, the graph was still empty.

**No fix is possible once the events are deleted.** The aggregates have no offsets. Two logs that differ only in which batch had which event
leave the same aggregates, so a retraction of one batch must drop all events or serve retracted ones. Without the aggregates, no copy exists.

**Second fix.** Retention keeps the window of the newest graph, in the log and in the archive. The first fix remains for what release 0.5.0
has deleted. If `build.history_window` was set or lowered since that graph's build, its window is not kept, so that full disks can be freed without a build.

**Cost.** While no graph with a new event is published, that window stays beyond `log.retention`, without a limit. The first fix had rejected that.
But the aggregates hold the same events for as long, and retention was promised to delete nothing that a build needs. With a running feed,
an event leaves at most one build interval later. With `log.retention`, each maintenance pass also reads the aggregates' description from etcd (not timed).

**Review.** That changes release 0.5.0's description of the setting, which was that events outside `build.history_window` are deleted. During a pause, that
conflicts with deleting nothing that a build needs, and by the proof above no fix keeps both. In a run of 0.5.0, the events between its two last cuts also stayed
beyond the retention, and its graph keeps serving the others. So the earlier deletion removed no event from the cluster, but emptied the graph. The fix stays.

**Test.** `test_retention_keeps_the_served_events_until_a_graph_replaces_them` in tests/controller/test_removal_builds.py, and
tests/archive/test_retention_timing.py. The former replaces the expected failure, which waited for the deletion that is now prevented.
`test_deletion_keeps_the_served_events_that_retention_has_deleted` now causes that deletion by lowering the window temporarily.

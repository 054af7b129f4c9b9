# With an empty history window, a retraction never reached the graph

Found by an independent model-run test of builds (builds-8).

**Symptom.** 20 of 20 recommended items were retracted ones, and every build failed with `no event was saved within
build.history_window`.

**Cause.** A cut without events kept the last graph, whatever the reason for the build.

**Fix.** Such a cut is backdated: it gets the time and the window of the last published cut, and the newest offset. It is built if a
retraction, a deletion, a lost shard or an incomplete history needs a graph. A retraction or a lost shard also ends the delay before a
retry, which is up to 5 minutes in this state.

**Cost.** The new graph keeps the old age, so it becomes stale as before. `log.retention` [keeps its events](retention-empties-graph.md).
See also [graphs4-1](backdated-window-omits-events.md).

**Test.** tests/controller/test_removal_builds.py, and `test_retraction_does_not_wait_for_a_retry` in test_build_triggers.py.

**Rejected.** Publishing the empty graph: one deleted user would end all recommendations while a feed is paused.

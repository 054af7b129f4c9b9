# After an upgrade, a retraction can empty a graph of release 0.5.0

Found by an independent model-run test of the fix of graphs4-1 (graphs5-3).

**Symptom.** Release 0.5.0 published 15,001 events that were by then older than `build.history_window`. After the upgrade, without a new
event, a retraction of one published a graph with 0 events and `history_complete: true`. If this release builds the first graph, 15,000 stay.

**Cause.** That release stored no `rule.after_offset`, so `open_cut` takes `log_offset - 1`, and the reread omits the events that were in
the window only by their offset. This is the cost that [graphs4-1](backdated-window-omits-events.md) names.

**Fix.** The missing offset is the cut of the graph that was published before, so it comes from the previous version. `rows_read.first_offset`
is a second lower bound, for a first graph or one after a rollback, and the higher one is taken.

**Rejected.** Only `rows_read.first_offset`: a merged first segment would bring back expired events, and with an incomplete history it is too high.

**Cost.** None. After a rollback in release 0.5.0, the window can have some expired events of its first segment.

**Test.** `test_retraction_after_an_upgrade_keeps_the_served_events` and `test_inferred_window_has_the_offsets_that_the_graph_has_read`
in tests/controller/test_empty_graphs.py.

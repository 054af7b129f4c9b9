# A history window with only retracted events publishes an empty graph

Found by an independent model-run test of the fix of graphs4-1 (graphs5-2).

**Symptom.** After a pause longer than `build.history_window`, one event was saved and retracted. The graph went from 15,000 events to 0,
responses were empty, and the status listed no problem. Without that event, the same retraction kept the graph.
A retry of a deleted user's event, which is dropped, empties the graph too.

**Cause.** `open_cut` backdates a cut only if its window has no segment, even if no row of its segments counts.

**Fix.** Open, and not attempted. A build whose aggregates are empty could use the backdated cut.

**Test.** `test_retraction_of_all_events_in_the_window_keeps_the_served_events` in tests/controller/test_empty_graphs.py, an expected failure.

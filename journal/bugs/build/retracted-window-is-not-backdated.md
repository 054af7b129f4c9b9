# A history window with only retracted events publishes an empty graph

Found by an independent model-run test of the fix of graphs4-1 (graphs5-2).

**Symptom.** After a pause longer than `build.history_window`, one event was saved and retracted. The graph went from 15,000 events to 0,
responses were empty, and the status listed no problem. Without that event, the same retraction kept the graph.
A retry of a deleted user's event, which is dropped, empties the graph too.

**Cause.** `open_cut` backdates a cut only if its window has no segment, even if no row of its segments counts.

**Fix.** The window advances only if it then has an event that a graph uses. If the merged aggregates have none, the build is treated like one
without a segment: it fails, or restarts with a backdated cut if a removal or a lost shard needs a graph. That also covers a window with only
types of weight 0 or removed ones. If the newest graph has no user and a complete history, there is nothing to keep, and the window advances.

**Cost.** Such a build merges twice. While only unused events arrive for longer than the window, they stay unpublished, the graph becomes stale,
and each retry merges them again.

**Test.** `test_retraction_of_all_events_in_the_window_keeps_the_served_events` and
`test_window_with_only_unused_events_keeps_the_graph_and_publishes_a_deletion` in tests/controller/test_empty_graphs.py.

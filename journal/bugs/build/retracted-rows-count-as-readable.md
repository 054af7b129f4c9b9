# A large retraction publishes an empty graph while the bundles are unreadable

Found by an independent model-run test of the fixes of keys4-1 and keys4-2 (graphs5-1).

**Symptom.** The archive had `owner.json`, but not its bundle of 6,000 events. A retraction of the other 7,000 events published a graph
with 0 events and `history_complete: false`. Responses were empty until the bundle returned. A retraction of 100 events kept the graph.

**Cause.** `update_aggregates` fails only if the unreadable rows outnumber the rows that it read, and those include the retracted ones.

**Fix.** Only events that a graph uses count. Without such a new event, a build fails if the unreadable rows outnumber the used events of
its aggregates, and those are under half of the previous aggregates'. The second condition lets a retraction pass if the unreadable rows
are copies, or beyond the event budget.

**Same cause.** A review suspected that new events of weight 0 justify an empty graph during an outage of the archive, and a test confirmed it.
So did any new segment beside a surviving part of the aggregates. The merge now reports whether a new row with a positive weight passed its filter.

**Cost.** A removal of most events waits for the repair or a new event if more rows are unreadable than events remain, unless their
segments are [wholly retracted](retracted-damage-blocks-a-retraction.md). Each merge makes one more pass over the types of its new entries.

**Test.** `test_retraction_of_most_rows_publishes_no_empty_graph_while_the_others_are_unreadable` in tests/controller/test_empty_graphs.py,
and tests/controller/test_unreadable_history.py.

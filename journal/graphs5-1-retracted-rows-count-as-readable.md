# A large retraction publishes an empty graph while the bundles are unreadable

Found by an independent model-run test of the fixes of keys4-1 and keys4-2 (graphs5-1).

**Symptom.** The archive had `owner.json`, but not its bundle of 6,000 events. A retraction of the other 7,000 events published a graph
with 0 events and `history_complete: false`. Responses were empty until the bundle returned. A retraction of 100 events kept the graph.

**Cause.** `update_aggregates` fails only if the unreadable rows outnumber the rows that it read, and those include the retracted ones.

**Fix.** Open, and not attempted. The comparison could omit the retracted rows.

**Test.** `test_retraction_of_most_rows_publishes_no_empty_graph_while_the_others_are_unreadable` in tests/controller/test_empty_graphs.py, an expected failure.

# Unreadable extra rounds published an empty graph

Found by an independent model-run test of builds (graphs8-1). It was in no release.

**Symptom.** With a short deadline, a retracted segment of 2,000 events and an older one of 1,500 served events were damaged. The next retraction
published a graph with 0 events, and responses were empty until the files were put back. Before the two fixes below, that build failed and kept the graph.

**Cause.** The [retracted segment](retracted-damage-blocks-a-retraction.md) no longer counted as unreadable, and the failure of an
[extra round](retracted-rounds-empty-the-graph.md) was ignored. So the build saw no unreadable row.

**Fix.** An extra round that fails merges its intact blocks, and the other rows count as unreadable, as in a regular round.

**Cost.** A second merge of each failed extra round. The retraction's graph waits for the repair or a new event, as documented.

**Test.** `test_unreadable_extra_round_publishes_no_empty_graph` and `test_extra_round_keeps_its_readable_events` in tests/controller/test_extra_rounds.py.

# An incomplete graph is empty if the extra rounds have no used event either

Found by an independent model-run test of builds (graphs8-2).

**Symptom.** With a short deadline, 1,500 clicks were followed by 25 rounds of events of weight 0. A retraction of 100 other events published a graph with
0 events and `history_complete: false`. Responses were empty for 22 s, until later builds reached the clicks. With 2 such rounds, no graph was empty.

**Cause.** A reread that is out of time reads only [two extra rounds](retracted-rounds-empty-the-graph.md). They are chosen by the
descriptors, which don't show which rows are deleted or partly retracted, or how many weigh 0.

**Fix.** The limit of two rounds is gone: the build reads on until an event counts.

**Cost.** If nearly the whole log is unused, a retraction's graph takes as long as a whole reread. The served graph stays meanwhile, and servers apply
deletions without a build. An empty graph would answer nobody.

**Test.** `test_reread_without_time_publishes_no_empty_graph_after_unused_events` in tests/controller/test_extra_rounds.py.

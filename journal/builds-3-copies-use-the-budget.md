# Copies of events with future timestamps used the event budget

Found by an independent model-run test of builds (builds-3).

**Symptom.** With 9,000 distinct events and a budget of 10,000, a repeated import lowered `event_count` to 6,000, and 250 users left
the graph.

**Cause.** Such copies differ in their clipped times, so each was an entry with a rank and a share of the budget. They were removed
only after the selection.

**Fix.** One entry per event counts, in the budget and in ranks: the latest. The others stay while their own level does, and the graph
takes the earliest time among them. Aggregates of 0.5.0 that have evicted anything are reread once (`rank_version` 2).

**Cost.** Merges and selections sort the entries of users and items with future timestamps once more. Not timed.

**Test.** tests/controller/test_event_copies.py. The plain reference in test_aggregates.py counted copies too, and now counts distinct
events, with the same 80 seeds.

**Still open.** Once distinct events exceed the budget, a copy makes its event newer for eviction, at most up to its timestamp. That
can change which event is evicted, though not how many. Counting the earliest copy would avoid that, but an incremental build would
then differ from one from the whole log: an evicted event leaves no trace, so its copy looks new, and a reread from the newest segment
would lower ranks after evictions. A trace of every evicted event with a future timestamp has no bound. This was reasoned, not built.

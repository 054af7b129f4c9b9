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

**Second fix, for a binding budget.** A copy still made its event newer for eviction, which changed which other event was evicted.
Eviction now dates an event by its timestamp, up to a day after its acknowledgement. That covers wrong time zones and ordinary clock
errors, and all copies of such an event have one level and rank. In 10 seeded runs of 20 builds, the graphs' events now equal those of a
log without copies. Before, all 10 differed. The plain reference has the same new rule. It costs one more sort of the entries of users
with future timestamps, and such an event stays up to a day longer.

**Still open, for events that were over a day ahead.** No rule meets all three promises here:

1. A new event of the last day is in the graph, whatever its timestamp.
2. A copy changes nothing.
3. The aggregates are bounded by the budget, and a retry needs no reread.

Let any number of far-future events be evicted. A further row must enter the graph if it is new (1), and must not if it is one of those
(2). Deciding that takes at least a bit per evicted event, against 3. Dating all events by their timestamps gives 1 and 2, but then a
client with a wrong year fills the graph for good. Rereading the log for each such row gives them too, but one wrong clock then causes
a reread in every build. Both are worse than this bug, and neither was built.

**Also rejected.** A fixed-size filter of evicted events is bounded, but a false match drops a new event, against 1.

**The same holds for a user's newest 1,000** ([graphs2-2](future-events-evict-newest.md)). After 1,000 protected events, let 1,000
future-dated rows arrive. If they are new, they must stay. If they are copies of evicted events, the former must stay. Without a bit per
evicted event, both groups must be kept, and each further group adds 1,000, against 3. So ranking by the earliest copy would only help until it is evicted.

**Checked again for release 0.6.0,** on paper. Both arguments hold, because the missing bit can only come from the log. A lookup there could be narrowed to the user's slot, in the segments whose
highest timestamp reaches the new row's, as for a deletion. But one client with a wrong year puts such a timestamp into every segment, and such users into every slot, so that is the
reread again. Clamping or refusing timestamps that are over a day ahead would remove only the first case, and no event may be refused or changed for its clock. Nothing was built.

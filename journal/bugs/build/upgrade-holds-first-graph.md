# The gate held the first graph after an upgrade

Found by an independent model-run test of the core (core3-2).

**Symptom.** After an upgrade from 0.5.0, the first scheduled graph was held if over half of the users or items had only events of weight 0.

**Cause.** Release 0.5.0 counted those nodes, and this release doesn't. The gate compared both counts.

**Fix.** An earlier release's summary lacks `event_weights` (see [core3-3](../publication/new-weight-disables-gate.md)). Each of its unused events
added at most one user and one item, so the gate subtracts their number before it checks for halving.

**Cost.** With many unused events, the gate misses a loss of users or items in that one build. Release 0.4.0 has no counts by type,
so with any unused type it then misses a loss of events too. The other checks apply.

**Second fix.** If the served graph is of 0.5.0 and has unused events, a build first counts its users and items with a used event, from that
graph's aggregates. The gate compares with those counts. `BuildInputs` has them in the new optional field `served_node_counts`, for a resumption.
With a graph that 0.5.0 had built, a loss of 900 of 1,000 users passed before, and is now held. Without that loss, the graph is published.
Until the first publication, each build runs the stages `aggregate` and `index` once more (not timed).

**Still open,** with an expected failure, if those aggregates don't exist: release 0.4.0 had none, workers keep only the newest graph's,
and they can be lost. The summary alone can't decide, because graphs with 100 and with 5,000 engaged users can have the same one.

**Test.** tests/controller/test_event_type_rules.py and test_legacy_gate.py.

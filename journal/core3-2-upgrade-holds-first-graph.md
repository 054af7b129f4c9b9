# The gate held the first graph after an upgrade

Found by an independent model-run test of the core (core3-2).

**Symptom.** After an upgrade from 0.5.0, the first scheduled graph was held if over half of the users or items had only events of weight 0.

**Cause.** Release 0.5.0 counted those nodes, and this release doesn't. The gate compared both counts.

**Fix.** An earlier release's summary lacks `event_weights` (see [core3-3](core3-3-new-weight-disables-gate.md)). Each of its unused events
added at most one user and one item, so the gate subtracts their number before it checks for halving.

**Cost.** With many unused events, the gate misses a loss of users or items in that one build. Release 0.4.0 has no counts by type,
so with any unused type it then misses a loss of events too. The other checks apply. That is open, with an expected failure:
the earlier release's summary doesn't say how many nodes have a used event.

**Test.** tests/controller/test_event_type_rules.py.

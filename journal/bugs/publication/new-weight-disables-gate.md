# A new weight of 0 disabled the quality gate

Found by an independent model-run test of the core (core3-3). Release 0.5.0 doesn't have it.

**Symptom.** With 60,000 clicks and 1,200 purchases, `click = 0` published a graph without most users.

**Cause.** The [fix of removal2-1](../live/unused-events-hold-graph.md) applied the controller's weights to the served graph too,
which then seemed too small to be a baseline.

**Fix.** Each graph counts the events that its own weights use. A graph's summary in etcd has the new optional field `event_weights`.
Without it, the gate reads the manifest.

**Cost.** A weight of 0 that halves the used events holds the next scheduled graph, as the removal of that type does.

**Test.** tests/controller/test_event_type_rules.py.

# removal2-3: the flag outlasted the restart that added an event type

**Found by** an independent model-run test of [the flag for a type that a build lacked](../build/build-without-new-event-type.md).

**Symptom.** A build ran after a server had the new type, and before the controller had it. 90 s after all nodes had it, every response still had
`pool_degraded`, and no build was due.

**Cause.** Servers request no build for that flag, and the restarted controller waited for the next refresh.

**Fix.** A controller builds if the current graph has ignored a type that it weighs above 0. The rules for a server's request apply: the gate checks
the graph, and a rollback or a hold stays.

**Cost.** One more build after a type with saved events is added. The log gives "server request" as its reason.

**Test.** `test_graph_without_a_used_type_is_rebuilt_unless_it_is_a_rollback` in tests/controller/test_event_type_rules.py.

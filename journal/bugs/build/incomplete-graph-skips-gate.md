# A graph with an incomplete history skipped the quality gate

Found by an independent model-run test of the quality gate (graphs4-2).

**Symptom.** The worker had lost its disk, and one old block was damaged. A graph with a `validation_recall` of 0 then replaced a
complete one. With an intact log, it was held.

**Cause.** An incomplete graph may be much smaller, so the gate exempted it, but from all checks.

**Fix.** It is exempt only from the minimum sizes.

**Cost.** While such a graph is held, each build begins its reread again. An incomplete graph is still no baseline once it is served.

**Test.** `test_incomplete_graph_is_exempt_only_from_the_minimum_sizes` in tests/controller/test_quality_gate.py.

# After a rollback, the gate compared with the bad graph

Found by an independent model-run test of recovery (recovery-6).

**Symptom.** The scheduled build after a rollback published the same bad events, with `validation_recall` 0.

**Cause.** The baseline was the last published value, which was that of the rolled-back graph.

**Fix.** A graph with a later cut than the served one is no baseline. The next publication stores that in `is_baseline`, so it outlasts
a refresh without figures of its own, and a second rollback before then undoes it. A cut clears the flag of each graph that may hold a
retracted event.

**Cost.** `build.recent_graphs` has the new fields `log_offset` and `is_baseline`.

**Test.** tests/controller/test_gate_baseline.py.

**Rejected.** Dropping every baseline at any retraction: the default baselines would hold the good graphs of a site with a low overlap.

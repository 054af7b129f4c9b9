# A step of the controller's clock during a build skipped the quality gate

Found by an independent model-run test of the core under faults (core4-3).

**Symptom.** The controller's clock stepped forward by 2 hours during a build, and a graph with a `validation_recall` of 0 was published.

**Cause.** A hold leaves the time of three builds, and the gate measured the build on the wall clock.

**Fix.** It uses the monotonic time since the log cut.

**Cost.** None.

**Test.** `test_graph_passes_at_the_deadline_or_if_its_cut_has_a_retraction` in tests/controller/test_quality_gate.py. The first two
attempts on a cluster showed nothing, probably because the build of 2 s ended before the step took effect.

# Correcting one storage clock moved the history window back

Found by an independent model-run test of the core under faults (core4-4).

**Symptom.** One of three storage clocks was corrected by an hour. Two graphs then had 89,900 and 101,332 events instead of 59,827 and
64,937, and 294 responses had expired items. A server's replay of the pool uses the same time.

**Cause.** Expiry ignores recent forward steps. A reader stopped at the first two nodes whose times agreed, and took the lower of their
expiry times, so one node's step counted for two minutes.

**Fix.** A step counts only if a majority reports it. If the first nodes differ in their steps, the reader waits for the others, because
a restarted node has forgotten its step.

**Cost.** For those two minutes, a synchronization waits up to 0.5 s for a silent node. If all clocks step while one node is down and another
restarts, the step is trusted, as it is when a majority restarts. `log.retention` has its own check.

**Test.** `test_expiry_ignores_only_a_step_of_a_majority` in tests/cluster/test_clock.py.

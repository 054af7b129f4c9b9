# Expired events returned during a tie of the clocks

Found by an independent model-run test of the fix of core4-4 (tools5-1).

**Symptom.** One storage clock had just been corrected by an hour, a second was ahead, and the third node was paused. The next graph had
101 events instead of 1, and responses had an expired item.

**Cause.** The clock that breaks a tie also gave the expiry time, which excluded that one node's forward step.

**Fix.** The expiry time comes from all clocks that answer, with or without a tie.

**Cost.** If all clocks step forward, and within two minutes one node is down and another restarts, the step is now also trusted during a tie.

**Test.** `test_corrected_clock_that_breaks_a_tie_does_not_delay_expiry` in tests/cluster/test_clock_ties.py.

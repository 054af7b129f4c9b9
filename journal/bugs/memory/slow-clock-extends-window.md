# Expired events return if one storage clock was just corrected and another is behind

Found by an independent model-run test of the fix of tools5-1 (memory8-1).

**Symptom.** One of three storage clocks was corrected forward by an hour, and 7 s later a second one fell two hours behind. All nodes were up, and two
clocks were right at all times. The next graph had 101 events instead of 1, and responses had an expired item. Without the first clock's error, it had 1.

**Cause.** The expiry time is the median of the clocks, each less its own forward steps of the last two minutes. The corrected clock and the slow one
are then a majority, although only one has stepped. The result is the same without the fix of tools5-1.

**Open.** No fix was tried. One candidate is to deduct from the median time only the step that a majority reports.

**Test.** `test_corrected_clock_does_not_delay_expiry_while_another_is_behind` in tests/cluster/test_clock.py is an expected failure.

# Expired events return if one storage clock was just corrected and another is behind

Found by an independent model-run test of the fix of tools5-1 (memory8-1).

**Symptom.** One of three storage clocks was corrected forward by an hour, and 7 s later a second one fell two hours behind. All nodes were up, and two
clocks were right at all times. The next graph had 101 events instead of 1, and responses had an expired item. Without the first clock's error, it had 1.

**Cause.** The expiry time is the median of the clocks, each less its own forward steps of the last two minutes. The corrected clock and the slow one
are then a majority, although only one has stepped. The result is the same without the fix of tools5-1.

**Fix.** A node reports its net step, which is negative for the slow clock. Undoing all steps then gives the median of two minutes ago, and data
expires by the lower of that and the current median. A minority's steps change neither.

**Rejected.** Deducting only the step that a majority reports fails when one clock has long been ahead and a second one joins it: data would expire at
once. With forward steps alone, that case and this one give the same reports.

**Test.** `test_corrected_clock_does_not_delay_expiry_while_another_is_behind` and `test_net_step_is_reported_for_two_minutes` in
tests/cluster/test_clock.py. The first one's slow node now reports its backward step, as the second one requires of the real service.

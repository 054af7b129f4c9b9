# Repeated stages lowered the budget of a timely build

Found by a model-run review of the fix of damage-12 (builds3-2). Release 0.5.0 doesn't have it.

**Symptom.** With a simulated clock, a build that needed 1,200 of its 1,300 s was restarted with a lower budget.

**Cause.** A sparse graph repeats `aggregate` and `index`. That moved the progress backward, and the projection applied the
resulting speed to all later stages.

**Fix.** An attempt's progress never falls. The repetition is then one stall, which the projection doesn't extrapolate.

**Cost.** Only the longest stall is left out, so a second one in such a build counts as a lower speed.

**Test.** tests/controller/test_deadline_restarts.py.

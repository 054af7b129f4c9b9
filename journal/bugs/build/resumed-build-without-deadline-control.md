# A resumed build had no deadline control

Found by a model-run review of the fix of recovery-5 (builds3-3). Release 0.5.0 doesn't have it.

**Symptom.** With a simulated clock, a resumed build with 800 s of work and 750 s left kept its budget, although a lower one was in time.

**Cause.** It had unlimited time, so that no restart would discard its cached attempts.

**Fix.** It has the time until the deadline, and restarts by the usual rule: if it would be late, and a restart ends sooner.
Progress from cached attempts doesn't count toward its speed.

**Cost.** A build can restart once more for each resumption.

**Test.** tests/controller/test_deadline_restarts.py.

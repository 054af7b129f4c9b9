# Deadline control restarted a build that was on time

Found by an independent model-run test of builds (builds-6).

**Symptom.** A build of 9.7 s was restarted with a tenth of its budget, and took 14.8 s. The next two builds got lower budgets too.

**Cause.** The projection divided all elapsed time, tuning included, by the progress of the later stages. The margin of 20% also
lowered builds that fitted.

**Fix.** The speed is measured from `aggregate` on, without the longest wait for progress, which may be a stall. The estimate for the
next build leaves tuning out. A restart reuses the tuned graph parameters. The margin applies only to a build that doesn't fit. A
falling estimate takes the geometric mean with the last one, which forgets a wrong estimate sooner than the arithmetic mean did.

**Cost.** If every stage ends in one wave of tasks, the first projection comes a stage or two later.

**Test.** tests/controller/test_freshness.py. The simulations of test_deadline.py are unchanged.

# One controller crash made slow builds miss the deadline, without a report

Found by an independent model-run test of recovery (recovery-5), after a model's review of the journal (journal-13).

**Symptom.** With a deadline of 200 s and builds of 72 s, a crash delayed an event by 217 s, and `problems` stayed empty.

**Cause.** A build could take half of the deadline, but an event can wait for three: the one that it missed, one that fails, and its
retry. No status check used the deadline.

**Fix.** A build may take a third of the deadline, or half of what the schedule leaves. The status reports unpublished events whose
last cut is older than the deadline, a build that is projected to end after it, and an idle controller at three quarters of it.

**Cost.** With the defaults, builds of 80 to 96 minutes now get lower budgets. Servers read `build.freshness_deadline`. The report uses
the age of the last cut, so after an outage it can precede the real miss.

**Test.** tests/controller/test_freshness.py.

**Still open.** The reported case itself is now reported, but still late: its builds spend 36% of the deadline in a custom encoder,
which no budget shortens, and three of them take 108%. That needs overlapping builds, or a build that a new leader resumes. Neither was
built. The same holds for journal-13's builds of 2.9 hours.

# An encoder that trained for over 30 minutes failed every build

Found by an independent model-run test of builds (builds-4).

**Symptom.** `no task finished within 1800 s`, and no version.

**Cause.** A fixed timeout on the time between finished tasks.

**Fix.** The timeout is `freshness_deadline`. It stays at least 30 minutes, so that a short deadline makes a slow build late instead of
failing it every time.

**Cost.** A task that hangs on a live worker, and has no successful duplicate, fails the build only after the deadline. The status
reports the miss.

**Test.** tests/controller/test_freshness.py: `test_only_the_deadline_bounds_a_running_task`.

# The schedule ignored the freshness deadline

Found by an independent model-run test of builds (builds-9).

**Symptom.** With `freshness_deadline = "30s"`, no build had started 75 s after an event.

**Cause.** The schedule read only `refresh_interval`.

**Fix.** The time between cuts leaves room for two builds like the last, with a margin. That limit is between a third and a half of the
deadline.

**Cost.** A `refresh_interval` above 2 hours now needs a longer `freshness_deadline` too.

**Test.** tests/controller/test_build_triggers.py: `test_schedule_follows_a_short_deadline`.

**First attempt.** A fixed third. It overrode the 2 hours that `coengage plan` recommends with builds of 40 minutes, which meet the
deadline, and would have raised the workers' writes by half.

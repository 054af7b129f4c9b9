# One controller crash made slow builds miss the deadline, without a report

Found by an independent model-run test of recovery (recovery-5), after a model's review of the journal (journal-13).

**Symptom.** With a deadline of 200 s and builds of 72 s, a crash delayed an event by 217 s, and `problems` stayed empty.

**Cause.** A crash or a failed build lost all of the build's work. So an event could wait for three builds: the one that it missed, one
that fails, and its retry. No status check used the deadline.

**First fix: budgets and reports.** A build may take a third of the deadline, or half of what the schedule leaves. The status reports
unpublished events whose last cut is older than the deadline, a build that is projected to end after it, and an idle controller at three
quarters of it. The reported case stayed at 217 s, because no budget shortens a custom encoder.

**Second fix: resumption.** After the merge, the controller stores the stages' inputs in etcd. Each worker keeps that build's results in
memory, and its tasks run on without a controller. A new leader or a retry runs the same pipeline, and sends each task to the worker
that has its attempt. An attempt's key is a digest of its stage's function and inputs, so a result is never used for other inputs, even
if an encoder is not deterministic. A new build starts instead if:

- twice its expected time fits before the deadline, or the deadline has passed. A new cut then serves newer events.
- the settings or the published graphs have changed, or the build has failed twice.
- a retraction may cover the cut, or a repeated task's input file is deleted.

The same case now publishes after 148 s. The report has 144 s without a crash. With tuning and three workers, both controllers were
killed once in each of `tune-2`, `sample`, `pagerank`, `clusters` and the publication, and each build resumed. Of two runs that also killed
a worker, one resumed, and the other started a new build within a second.

**Rejected.** Keeping only finished stages: nearly all of this case's time is in one running task. An earlier start: these builds
already follow each other without a pause. Overlapping builds: by calculation, 50 + 2 * 72 s and the failover take the whole 200 s, the
disks need room for a second build, and builds that use all cores gain nothing.

**Failed runs.** The first took 308 s. Its first build compiled kernels for 90 s, so the deadline had passed at the crash. The first
test did not resume either. When its scheduler exits, Dask waits for the worker's running tasks, so the worker reconnected after 10 s,
and the leader had waited for 5. Workers no longer wait, and a leader that can resume waits for them for 0.4% of the deadline more.

**Cost.** With the defaults, builds of 80 to 96 minutes get lower budgets. Servers read `build.freshness_deadline`. The report uses
the age of the last cut, so after an outage it can precede the real miss. Each stage's inputs are pickled twice, and each build writes
its aggregates' description to etcd twice. Restarting the controller may no longer abandon a hung task; restarting its worker does.

**Tests.** tests/controller/test_build_resumption.py, test_freshness.py, and tests/build/test_attempt_cache.py.

**What no schedule can meet.** Let a build at its lowest budget need all workers for the time B. Two builds then take 2B, in sequence or
overlapping, so cuts are at least B apart on average, and some event waits for 2B. If B exceeds half of the deadline, that event is late
without any fault. This is journal-13's case: 2.12 hours at the lowest budget give 4.24. The status reports it.

**Still open.** Work that a fault destroys must be repeated: a task that fails at its end, or a build that loses both copies of a file.
If B exceeds a third of the deadline, that can make events late, which the status reports. It is unavoidable for builds that need all
workers. For one long task beside idle workers, overlapping builds or a duplicate from its start could help. Neither was built, and
docs/api.md promises that `fit` is not duplicated. The merge and the first version's build are not resumed.

A later review found no safe fix either. The missed build, the failed one and its retry take 3B, and only spare workers could shorten that.
A resumed build now has [deadline control](resumed-build-without-deadline-control.md).

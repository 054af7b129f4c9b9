# A controller that reached one storage node led permanently, and never built

Found by an independent model-run test of network partitions (core1-1).

**Symptom.** No build started for 181 s beside a healthy standby, and the status had no problem.

**Cause.** One storage node is enough to reach etcd and renew the lease. A new term also needs the cluster clock, and waited for it
without a timeout.

**Fix.** A controller reads the clock before it campaigns. A leader resigns after 5 s in which it reads the publication but lacks the
clock that it needs. One that loses the clock later resigns after three failed builds, as before. The status [reports an idle
controller](no-time-for-a-failed-build.md).

**Cost.** One more round trip per election. Without the clock, the status says `no controller`.

**Test.** tests/controller/test_leader_clock.py.

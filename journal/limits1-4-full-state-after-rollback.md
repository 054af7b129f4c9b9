# limits1-4: after a rollback, a full live state got no build

**Found by** an independent model-run test of the servers' memory rules (limits1-4).

**Symptom.** A peak of 200,000 new users after a rollback left `pool_degraded` set until the scheduled build.

**Cause.** Since the fix of answers-10, the controller ignored all servers' requests during a rollback.

**Fix.** Servers decide. One requests a build during a rollback if it has dropped events at its limit, and the events after the rolled-back graph's
log cut, kept or dropped, are at least half as many as it holds. Without the rollback, about that many would have caused a build too.

**What remains.** If the rolled-back events themselves fill the memory, the flag stays until that many more arrive, or until a retraction, an operator or the
schedule starts a build. Any build would publish those events, and any state without them is incomplete.

**Cost.** A bad feed that keeps running can end a rollback before the schedule, if its graph passes the gate. 16 bytes per chunk of the log.

**Test.** tests/server/test_full_state_after_rollback.py, of which two cases failed before the controller's change.
The tester's script passes, and so do those of answers-10 and limits1-1.

## The remainder

The flag can't end within the rollback. The events don't fit in the live state, a graph that holds them is what the operator rolled back, and a response
without them must have the flag. Only a retraction says which of them are bad.

Later events are dropped too. Reserving half of the limit for them would avoid that, but would drop events and set the flag after rollbacks that now are complete.
So we did not try it. `test_event_after_a_rollback_is_served_or_causes_a_build` is an expected failure.

A later review changed nothing either. A replay without the rolled-back events would keep the later ones, but needs the flag too, and a second live state beside the full one.

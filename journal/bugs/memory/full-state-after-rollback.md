# limits1-4: after a rollback, a full live state got no build

Superseded by [the ring](../../decisions/live/event-ring.md), which serves the later events.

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

**Failed attempt.** A server that was full during a rollback requested a replay without the rolled-back events. With 350,000 of them and 64 MiB of live memory,
both replicas then served later events within 10 s. It was not kept:

- The flag stayed, and the rolled-back events that had fitted were no longer served. A rollback doesn't say that they are bad.
- The servers took the new state for one that a replay could complete, and caused 4 versions in 52 s. Ending that needs an exception in the rules for repairs,
  and another one for a retraction, after which the remaining events may fit.
- The replay needs a second live state beside the full one.

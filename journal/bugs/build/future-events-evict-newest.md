# Events with future timestamps evicted their user's later events

**Found by** an independent model-run test of the changes to builds (graphs2-2). Release 0.5.0 doesn't have it.

**Symptom.** Under a binding budget, a user sent 1,500 clicks with a wrong year, and then 20 correct ones. The graph lacked all 20, and their items were recommended to that user.

**Cause.** The [second fix of builds-3](copies-use-the-budget.md) ranked events by their timestamps, also for the protection of the newest 1,000.

**Fix.** An event is also protected if it is among the newest 1,000 by the earlier of its timestamp and its acknowledgement.

**Cost.** A partition with future timestamps computes its levels twice (not timed), and such a user can have 2,000 protected events per type.

**Still open.** That order follows the latest copy. So resending future events can take the protection from other events of a user who has over 1,000 of the type in a day.

**Test.** tests/controller/test_protected_events.py. Five of its six seeds failed before.

# Events of unused types evicted clicks

**Found by** the model that fixed known-1, as a lead. Tests of the aggregates reproduced it.

**Symptom.** With a binding event budget, impressions of weight 0 changed which clicks a graph had. They also counted toward the size at which a build tunes.

**Cause.** Every configured type had the same cost, and the same protection for its last day.

**Fix.** An unused type has a lifetime of 0, which puts its events in a level of their own, the last. A weight above 0 raises the lifetime, and the existing rule
then rereads evicted events. Tuning counts only the other levels. Leaving these events out of the count was rejected: the budget would no longer bound
the workers' disks and memory.

**Cost.** Once they have been evicted, they stay out of `event_count` until the next reread, even if the budget has room again. Aggregates of an earlier
release keep their format.

**Test.** tests/controller/test_unused_types.py.

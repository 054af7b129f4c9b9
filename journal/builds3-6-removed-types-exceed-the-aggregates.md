# The event budget doesn't bound the stored events of removed types

Found by a model-run review of the event budget (builds3-6). It is open.

**Symptom.** With a budget of 3,000, removing a type of 30,000 events a day grew the aggregates from 4,526 to 64,680 events for two days.

**Wrong guess.** That they use the budget. The graph's events equaled those of a log without the type.

**Cause.** They have ordinary levels, but `level_counts` leaves them out.

**Rejected, not built.** Evicting them like unused types would empty `ignored_event_counts`. That field sets `pool_degraded`, and starts
a build, if a controller lacked a new type, so responses would lack events without a flag. Counting them would evict used events.
A fix needs counts of evicted events by type, which copies and deletions make inexact.

**Test.** tests/controller/test_unused_types.py, an expected failure.

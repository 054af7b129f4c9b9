# The event budget doesn't bound the stored events of removed types

Found by a model-run review of the event budget (builds3-6).

**Symptom.** With a budget of 3,000, removing a type of 30,000 events a day grew the aggregates from 4,526 to 64,680 events for two days.

**Wrong guess.** That they use the budget. The graph's events equaled those of a log without the type.

**Cause.** They have ordinary levels, but `level_counts` leaves them out.

**Rejected, not built.** Evicting them like unused types would empty `ignored_event_counts`. That field sets `pool_degraded`, and starts
a build, if a controller lacked a new type, so responses would lack events without a flag. Counting them would evict used events.

**Fix.** Once the stored events of removed types exceed half of the budget, the next merges drop those types. The aggregates' description has the
new optional field `evicted_type_counts`, which keeps them in `ignored_event_counts`, and starts a reread when one is listed again.

**Cost.** That reread. The count of an evicted type no longer follows deletions, expiry or further rows: an exact count of distinct events needs the
storage that this fix frees. The files shrink one merge after the limit is exceeded. Each merge makes two more passes over its entries' types (not timed).

**Test.** tests/controller/test_unused_types.py.

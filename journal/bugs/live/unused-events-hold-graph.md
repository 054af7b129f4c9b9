# removal2-1: events of weight 0 got a good graph held back

**Found by** an independent model-run test of [the eviction of unused types](../build/unused-types-in-event-budget.md), which caused it.

**Symptom.** With a budget of 200,000 events and 60,000 clicks, impressions grew from 230,000 to 250,000. The next graph was held for 2 h 48 min:
"event_count went from 200,000 to 60,001".

**Cause.** Beyond 1.5 times the budget, the aggregates evict all unused events at once. The gate counted them. They could also mask a loss of clicks.

**Fix.** The gate subtracts the events of the types that the controller weighs 0 or less, from both graphs.

**Cost.** The gate's minimum of 50,000 served events also counts only used types.

**Test.** `test_gate_compares_only_the_events_of_used_types` in tests/controller/test_event_type_rules.py.

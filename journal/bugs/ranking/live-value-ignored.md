# `value` was ignored in the pool and the item queues

Found by an independent model-run test of responses (answers-8).

**Symptom.** A skipped video scored 1.04 times a watched one in similar items. With an event type of the same weight, it scored 0.26
times.

**Cause.** The pool level used the type's weight instead of the event's.

**Fix.** It uses the event's weight. As for event types, the level doesn't rise above that of one weight unit.

**Cost.** None.

**Test.** tests/build/test_event_values.py: `test_live_value_weighs_like_an_event_type_of_that_weight`.

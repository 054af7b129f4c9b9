# removal1-3: a Recommender's tables never had pool_degraded

**Found by** an independent model-run test of the fixes of deletions and responses (removal1-3).

**Symptom.** On a saved model of 0.4.0, 200 items of a deleted user stayed. `recommend` set the flag, but `recommend_table` gave false.

**Cause.** The table's flags were constants.

**Fix.** Tables and similar items use the check that responses use.

**Cost.** One kernel call per table part or similar-items request.

**Test.** tests/api/test_table_flags.py.

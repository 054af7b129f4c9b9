# `exclude_seen="false"` meant true

**Found by.** An independent model-run test of the connectors (connectors2-16), in-process.

**Symptom.** The Python clients and the `Recommender` excluded the seen items.

**Cause.** They called `bool` on the value.

**Fix.** Text is refused.

**Cost.** `"true"` is refused too.

**Test.** `test_text_is_no_value_of_exclude_seen` in tests/events/test_non_rows.py.

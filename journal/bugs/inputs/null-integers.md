# An integer attribute without any value was invalid

Found by an independent model-run test of the input files (files-6).

**Symptom.** Clearing an integer column gave "a value is required".

**Cause.** Nulls were replaced by the first valid value before the conversion for IDs ran, and there was none.

**Fix.** Attribute values no longer go through the conversion for IDs.

**Cost.** None.

**Test.** tests/events/test_attribute_values.py: `test_typed_columns_and_partitions_give_the_same_text`.

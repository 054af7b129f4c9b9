# Nested lists and tuples with missing values were one ID

Found by an independent model-run test of the input fixes (inputs4-4).

**Symptom.** `hide --file` hid `[Tent [XL [2]], Stove]` and `('a', None)`. `import` saved the latter as an item.

**Cause.** The patterns covered one level of brackets, and tuples of only texts and integers.

**Fix.** Brackets are counted to any depth. Tuples with missing values, whole floats or NumPy scalars are refused. In events, so are
such lists among single IDs.

**Cost.** Such IDs need `--id-format text`.

**Test.** `test_nested_or_multiline_list_is_refused_as_an_item_id` and `test_unparsable_python_collection_is_refused_as_an_item_id` in
tests/events/test_ambiguous_syntax.py.

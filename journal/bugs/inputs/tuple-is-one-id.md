# A tuple with a float or without spaces was one ID

Found by a model-run review of the fix for inputs5-4 (inputs6-2).

**Symptom.** `import` saved `('a', 1.5)` and `(1,2)` as one item each.

**Cause.** The patterns listed the types and the spacing of all elements.

**Fix.** A cell in matching brackets is refused if it starts with a literal and a comma, except as in [inputs7-3](title-refused-as-a-tuple.md).

**Cost.** An ID of that form, such as the coordinates `(1.5, 2.5)`, needs `--id-format text`.

**Test.** `test_unparsable_python_collection_is_refused_as_an_item_id` in tests/events/test_ambiguous_syntax.py.

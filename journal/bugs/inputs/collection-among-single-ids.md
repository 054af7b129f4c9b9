# A set or a list of floats among single IDs was one ID

Found by an independent model-run test of the fix for inputs4-4 (inputs5-4).

**Symptom.** Beside a plain ID, `import` saved `{'a', 'b'}`, `[1, null]`, `[1.0, 2.0]` and `[np.int64(1), np.int64(2)]` as one item each.

**Cause.** The patterns recognized such elements only in tuples, and only sets of one text.

**Fix.** Lists and sets of those elements are refused too.

**Cost.** An ID of that form needs `--id-format text`.

**Test.** `test_unparsable_python_collection_is_refused_as_an_item_id` in tests/events/test_ambiguous_syntax.py.

# A NumPy array in an item table was one ID

Found by an independent model-run test of the clients and connectors (connectors3-4).

**Symptom.** `hide --file` hid the texts `['x' 'y']` and `[11 12]`, as pandas writes arrays, and exited with 0.

**Cause.** The patterns of lists required a comma.

**Fix.** Arrays of NumPy, lists whose first element is quoted, and sets of one text are refused too.

**Cost.** Such IDs need `--id-format text`.

**Test.** `test_list_of_numpy_or_of_quoted_texts_is_refused_as_an_item_id` in tests/events/test_ambiguous_syntax.py.

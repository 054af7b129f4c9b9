# A space-separated line was split inside unnamed free text

Found by an independent model-run test of the fix for [inputs7-1](titles-refused-as-space-separated.md) (inputs8-1).

**Symptom.** With `--columns user_id,item_id`, `ana tent good, very light` gave the user `ana tent good` and the item `very light`, as in 0.5.0.
Every line needed exactly one comma. Before that fix, the file was refused.

**Cause.** Varying numbers of words, or a separator between spaces, sufficed to read the lines as titles.

**Fix.** That reading also needs a column that mostly has single words.

**Cost.** Without a header, `Toy Story (1995),Ana Lee` and `Ana Lee | Gas stove` need `--separator` again.

**Open.** If mostly one word follows the comma, the line is still split there. `ana tent good, light` has the form of `Toy Story (1995), ana`,
so no reader can refuse the first and accept the second. Only the second has a name for every column.

**Test.** `test_space_separated_line_is_not_split_inside_unnamed_free_text` in tests/events/test_ambiguous_syntax.py, with one expected failure.

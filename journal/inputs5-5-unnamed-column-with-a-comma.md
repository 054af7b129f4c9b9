# A line is split at the comma of an unnamed column

Found by an independent model-run test of the fix for inputs4-3 (inputs5-5). It is open.

**Symptom.** With `--columns user_id,item_id`, which omits the third column, `1 2 4,5` gives the user `1 2 4`, and `u1|i2|a,b` the user `u1|i2|a`.

**Cause.** Only the comma gives two columns, and IDs may have spaces and pipes.

**No fix** was built, for the reason of inputs4-8: a refusal would stop correct imports with such IDs.

**Test.** Two expected failures of `test_line_with_pipes_is_not_split_inside_a_value` in tests/events/test_ambiguous_syntax.py.

# A line is split at the comma of an unnamed column

Found by an independent model-run test of the fix for inputs4-3 (inputs5-5).

**Symptom.** With `--columns user_id,item_id`, which omits the third column, `1 2 4,5` gives the user `1 2 4`, and `u1|i2|a,b` the user `u1|i2|a`.

**Cause.** Only the comma gives two columns, and IDs may have spaces and pipes.

**Fix.** The rule of [inputs4-8](pipe-or-namespace.md) refuses both. A space counts as a separator only if it gives IDs without the
comma, or the first cell is a number, so `Ana Lee,Gas stove` is still read.

**Cost.** Without a header, a file whose first IDs mostly have three words, as in `Mary Ann Lee,tent`, needs `--separator`. With one ID column, two suffice.
[inputs7-1](titles-refused-as-space-separated.md) limits that to lines with equally many words.

**Test.** `test_line_with_pipes_is_not_split_inside_a_value` in tests/events/test_ambiguous_syntax.py.

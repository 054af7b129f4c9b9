# `ana|red,green` is split at its comma

Found by an independent model-run test of the input fixes (inputs4-8).

**Symptom.** With `--columns user_id,item_id`, that pipe-separated line gives the user `ana|red`.

**Cause.** It has the same form as the comma-separated `auth0|ana,tent`.

**Fix.** None. The checks of inputs4-3 can't tell the two apart, and refusing both would stop ordinary imports that 0.5.0 reads
correctly.

**Cost.** Such a file needs `--separator`.

**Test.** An expected failure of `test_line_with_pipes_is_not_split_inside_a_value` in tests/events/test_ambiguous_syntax.py.

# `ana|red,green` is split at its comma

Found by an independent model-run test of the input fixes (inputs4-8).

**Symptom.** With `--columns user_id,item_id`, that pipe-separated line gives the user `ana|red`.

**Cause.** It has the same form as the comma-separated `auth0|ana,tent`.

**Fix.** Both are refused, with the advice to set `--separator`. The guesses of inputs4-3 are removed: a file without a header is refused if, in most
of its first lines, another separator gives enough cells and occurs up to the last ID. Tabs and `\x01` still win over printable separators.

**Cost.** Files such as `auth0|ana,tent` and `1,v1|2|0`, which 0.5.0 read correctly, need `--separator`, quotes or a header.

**Test.** `test_line_with_pipes_is_not_split_inside_a_value` in tests/events/test_ambiguous_syntax.py. The tests that expected such IDs
without an option now expect the refusal, and the IDs with the option.

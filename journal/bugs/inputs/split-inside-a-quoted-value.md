# A line was split inside its last quoted value

Found by an independent model-run test of the fix for inputs4-8 (inputs7-2).

**Symptom.** With `--columns user_id,item_id`, `17`, a tab and `"Tent, green"` gave the user `17<TAB>"Tent` and the item `green"`, also in 0.5.0.

**Cause.** The check for another separator deleted quoted values. The tab or space was then at the line's end, and was stripped.

**Fix.** A placeholder replaces each quoted value, so the file is refused with the advice to set `--separator`.

**Cost.** None.

**Test.** `test_line_is_not_split_inside_its_last_quoted_value` in tests/events/test_ambiguous_syntax.py.

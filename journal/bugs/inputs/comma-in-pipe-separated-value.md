# Pipe-separated lines were split at a comma in a value

Found by an independent model-run test of the input fixes (inputs4-3).

**Symptom.** With `--columns user_id,item_id`, `1|2|4,5` gave the user `1|2|4`, and `ana|Tent, green` the user `ana|Tent`.

**Cause.** Pipes and `::` rank after commas and semicolons, because IDs such as `auth0|ana` contain them.

**Fix.** The file is refused if the first cell is a number, or the comma is in a decimal, in brackets or before a space. A first
attempt stripped each line, which lost an empty last cell of a TSV.

**Cost.** Lines such as `12|ana,tent` and `auth0|ana, tent` need `--separator`.

**Test.** `test_line_with_pipes_is_not_split_inside_a_value` in tests/events/test_ambiguous_syntax.py.

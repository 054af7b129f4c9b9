# Files without a header were split at a comma in a value

Found by an independent model-run test of the clients and connectors (connectors3-2).

**Symptom.** With `--columns user_id,item_id`, `1;2;4,5` gave the user `1;2;4`, and `t::ana,tent,click` the user `t`. A tab-separated `1`
and `[2,3]` gave the item `3]`.

**Cause.** The first separator that gave the named number of columns won. The check of inputs3-1 covers only pipes.

**Fix.** The file is refused if most lines have, unquoted in an ID, a more likely separator that gives enough columns. Pipes and `::` rank
last, so `sso|acme|ana,tent` keeps its meaning. For `1|2|4,5`, see [inputs4-3](comma-in-pipe-separated-value.md).

**Cost.** Such a file needs `--separator`, also if its IDs do contain semicolons.

**Test.** `test_id_with_a_more_likely_separator_is_refused` in tests/events/test_ambiguous_syntax.py.

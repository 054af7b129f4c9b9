# `hide --file` hid the lines of a boxed table

Found by an independent model-run test of the clients and connectors (connectors2-5).

**Symptom.** A .txt file with lines such as `│ tent │` or `="007"` hid those lines, and succeeded.

**Cause.** Box characters are no separators, and the rules of a short table outnumber its rows.

**Fix.** Such lines are ambiguous: `hide` refuses them, and `list-hidden` quotes them.

**Cost.** None.

**Test.** tests/events/test_misread_tables.py: `test_decorated_line_is_refused_and_round_trips_as_an_id`.

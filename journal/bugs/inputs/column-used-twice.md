# One column gave two fields

Found by an independent model-run test of the input files (files-18).

**Symptom.** With `--item-column value`, each item's ID was also its event's value.

**Cause.** Named columns were excluded only from the search for alternative names.

**Fix.** They are removed before any other field is matched. Naming an ID's column for a second field is refused.

**Cost.** With `--event-type-column value`, the column is the value too only with `--value-column value`.

**Test.** tests/events/test_exact_events.py: `test_column_has_one_meaning`.

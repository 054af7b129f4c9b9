# A row of units after a row of types became an event

Found by an independent model-run test of the clients and connectors (connectors2-12).

**Symptom.** `[id],[id]` below `int64,int64` was saved.

**Cause.** Only one such row was skipped, so that IDs such as `INT16` are kept.

**Fix.** A row of units no longer counts as the one row of types.

**Cost.** None.

**Test.** tests/events/test_misread_tables.py: `test_rows_of_types_and_of_units_are_both_skipped`.

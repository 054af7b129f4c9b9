# A table with more cells than names was read as whole lines

Found by an independent model-run test of the clients and connectors (connectors2-2).

**Symptom.** `hide --file ids.csv --columns item_id` hid `tent,recalled` instead of `tent`, and exited with 0. So did a one-column
header above R's row names.

**Cause.** One name fits every separator that no line has.

**Fix.** Both are refused if most of the first 50 lines have another column.

**Cost.** IDs that mostly contain such separators need `--separator` or `--id-format text`.

**Test.** tests/events/test_misread_tables.py: `test_too_few_column_names_are_refused`, `test_unnamed_row_numbers_are_refused`.

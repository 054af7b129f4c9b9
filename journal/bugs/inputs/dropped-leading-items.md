# Leading rows were taken for column types

Found by an independent model-run test of the input files (files-3).

**Symptom.** 49 of 60 items with IDs such as `INT001` were neither imported nor hidden, and both commands exited with 0.

**Cause.** Any number of rows was skipped while the ID cell matched `int\d*` or the like. The other cells were not checked.

**Fix.** Only real type names match, and at most one row is skipped. With one ID column, all cells must be types, or the file
is refused with the option. Every skipped line that has text is counted in a warning: titles, repeated headers, types and
rows without IDs.

**Cost.** Files with titles now give a warning.

**Test.** tests/events/test_id_lists.py: `test_leading_ids_are_not_taken_for_types` and
`test_only_one_row_of_types_is_skipped_and_reported`.

**Rejected.** Adding such lines to `skipped`, which programs compare with 0 to detect invalid rows.

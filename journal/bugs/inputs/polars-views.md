# Polars text columns failed on lists and invalid rows

Found by an independent model-run test of the input files (files-5).

**Symptom.** `array_take has no kernel matching input types (string_view, int64)`.

**Cause.** Polars exports text as views, whose rows Arrow can't select.

**Fix.** `read_batches` converts view types, also inside lists and dictionaries.

**Cost.** One copy of such a column. Not timed.

**Test.** tests/events/test_exact_events.py: `test_polars_text_columns_allow_lists_and_invalid_rows`.

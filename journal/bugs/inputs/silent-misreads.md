# Ticks, text formulas and tuples were misread

Found by a model-run audit of this journal (journal-28).

**Symptom.** .NET ticks became 1990, `="007"` and `('a', 'b')` stayed literal IDs, and a column `fecha` was ignored without a
word.

**Cause.** The readers knew none of these spellings.

**Fix.** Ticks of .NET and Windows for the years 2000 to 2100 are refused as ambiguous. A text formula gives its text, and a
tuple is a list. If no timestamp column is found, a column whose first value is a date is named in a warning.

**Cost.** Nanoseconds of 1974 and 1990 need `--timestamp-format ns`.

**Test.** tests/events/test_exact_events.py: `test_item_cells_give_their_ids`,
`test_contradiction_in_a_later_chunk_cannot_be_skipped` and `test_unused_column_of_times_is_reported`.

**Rejected.** Reading or refusing such a column: it may be a release date, which the manual says is ignored.

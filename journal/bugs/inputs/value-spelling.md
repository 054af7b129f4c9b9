# An attribute value's text depended on its neighbors

Found by an independent model-run test of the input files (files-2), and one of the responses (answers-13).

**Symptom.** `10.0` was saved as `10` or `10.0`, `True` as `true` or `True`, and 0.00005 as `0.00005` or `5e-05`, depending
on the other rows of the chunk.

**Cause.** Three conversions existed: Arrow's cast, Python's `str`, and a rule for a whole column of cells that was written
for IDs.

**Fix.** `format_value` gives the text of every typed value, in upserts of both clients and in filters, which now accept
booleans and fractions. `format_cell_value` converts each cell, list element and partition by itself.

**Cost.** A cell `1.0` is always `1`; `--id-format text` keeps it. Distinct floats are formatted in Python. Items that 0.5.0
misspelled must be imported again.

**Test.** tests/events/test_attribute_values.py: one table of values goes shuffled through each input, with chunks of one or
two rows.

**Rejected.** Removing trailing zeros from every cell, so that `9.50` equals 9.5: it would merge the versions `1.10` and
`1.1`. Only spellings that a float's export gives are converted.

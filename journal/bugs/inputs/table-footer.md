# A .txt table with a footer was hidden line by line

Found by an independent model-run test of the input fixes (inputs1-7).

**Symptom.** `hide --file` of `sku|name` rows followed by `(2 rows)` hid the whole lines, and exited with 0.

**Cause.** A table needed its separator in every line.

**Fix.** A separator in most lines is enough to refuse the file. `list-hidden` quotes by the same rule.

**Cost.** A list in which most IDs have one separator needs `--id-format text`.

**Test.** tests/events/test_unusual_files.py: `test_text_table_with_a_title_or_footer_is_no_list`.

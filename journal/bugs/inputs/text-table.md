# `hide --file table.txt` hid whole lines

Found by an independent model-run test of the input files (files-4).

**Symptom.** A tab-delimited recall list hid the ID `stove<TAB>gas leak`, and the command reported success.

**Cause.** The extension chose the format. Separately, a header `item_id;` or `| item_id |` matched with the first separator
tried, so the IDs kept the punctuation.

**Fix.** A .txt file with a header is a table. A list whose lines may be rows is refused. The separator that gives the most
cells wins. `hide` has the format options, and prints the number of IDs.

**Cost.** A list in which every ID has the same separator needs `--id-format text`. `hide` and `list-hidden` always import
PyArrow.

**Test.** tests/events/test_id_lists.py: `test_text_file_is_a_list_or_a_table` and
`test_ambiguous_text_file_needs_an_option`.

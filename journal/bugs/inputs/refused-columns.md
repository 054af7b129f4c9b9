# Columns that exist were not found

Found by an independent model-run test of the input files (files-16).

**Symptom.** "no column" for a JSON key after the first 4 MiB, and for a pandas range index in Parquet.

**Cause.** Only the first chunk's keys were checked, and the index is stored only as metadata.

**Fix.** If the first chunk lacks a named column, a second pass searches the file or list for it. A named range index becomes
a column.

**Cost.** A mistyped optional column is reported after one pass over the file. An iterator can't be read twice, so its first
131,072 records must have the key.

**Test.** tests/events/test_exact_events.py: `test_named_key_may_first_occur_in_a_later_chunk` and
`test_range_index_of_a_parquet_file_is_a_column`.

**Rejected.** Reporting the absent key at the end, as the report suggested: a typo in `--timestamp-column` would first save
every event without its time.

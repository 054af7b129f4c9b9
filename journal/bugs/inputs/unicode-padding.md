# No-break spaces and later byte order marks stayed in IDs

Found by an independent model-run test of the clients and connectors (connectors2-6).

**Symptom.** A hide of a cell with a trailing no-break space missed its item. So did the first row of the second of two
concatenated files without headers.

**Cause.** Only ASCII whitespace was trimmed, and a byte order mark only before a header or the first row.

**Fix.** Unicode spaces around a cell are removed. With `--columns`, so is a byte order mark at a line's start.

**Cost.** Such cells give other IDs than in 0.5.0. Reading 2M rows with Japanese IDs took 1.25 to 1.69 CPU-s instead of 0.96 to
1.29, in three runs on a busy machine. ASCII IDs took 0.72 to 1.52 instead of 0.73 to 1.42.

**Test.** tests/events/test_misread_tables.py: `test_unicode_spaces_around_a_value_are_removed`,
`test_concatenated_files_without_headers_lose_each_byte_order_mark`.

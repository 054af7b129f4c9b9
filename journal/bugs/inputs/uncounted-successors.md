# Objects after a truncated one were dropped uncounted

Found by an independent model-run test of the input fixes (inputs4-1).

**Symptom.** If a truncated JSON object started a line, `--skip-invalid-rows` dropped the 50 valid objects after it, and counted one
row.

**Cause.** A whole line counted as one row.

**Fix.** Each valid object that ends the line is counted, with its own cause. They are not saved, because they may be nested. Refusing
the file would stop imports of logs that were appended to after a crash.

**Cost.** One backward scan per malformed line. A nested object that ends a truncated line and has its parent's first key is counted
too.

**Test.** tests/events/test_json_objects.py.

**Second fix.** `{"tags": [1, ROW, ROW` is also a valid prefix of one object, and counted as one row if the rows had another first key, or if
the last one was truncated too. Now each whole object with all IDs in an unclosed line is counted. Such an object may really be nested, so it has its own
cause in `skipped_causes`, and a test that expected one row for `{"related": [ROW, ROW, ROW` now checks both counts. Counting every nested object would give
a wrong count for ordinary truncated lines. The search of a line ends after 100 malformed objects.

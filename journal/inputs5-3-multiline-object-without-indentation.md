# Nested objects of an unindented malformed object become events

Found by an independent model-run test of the fix for inputs4-2 (inputs5-3). It is open.

**Symptom.** With `--skip-invalid-rows`, a nested object with both IDs is saved as an event if its malformed parent spans lines without
indentation. A fuzzer of the reader shows the same if the parent's first line ends with a whole member, as `pprint` writes it.

**Cause.** The reader resumes at the next line.

**No fix** was built. Without indentation, `{"a": [` and the objects below it are also a truncated line and valid rows, which must be saved.

**Test.** `test_malformed_multiline_object_without_indentation_is_skipped_whole` in tests/events/test_json_objects.py, an expected failure.

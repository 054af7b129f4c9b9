# Text before an indented object made events of its nested objects

Found by an independent model-run test of the fix for inputs4-2 (inputs5-2).

**Symptom.** With `--skip-invalid-rows`, nested objects were saved as events if their parent lacked its opening brace, or had a log
prefix or the byte order mark of a concatenated file before it.

**Cause.** The reader used the indentation only if the malformed text started with a brace.

**Fix.** It also does if the line ends with one, or opens the array of a key.

**Cost.** An object without its opening brace still counts as several skipped rows.

**Test.** `test_malformed_first_line_turns_no_nested_object_into_a_row` in tests/events/test_json_objects.py.

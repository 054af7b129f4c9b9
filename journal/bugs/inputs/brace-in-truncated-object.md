# A truncated JSON object with `}` in a string dropped its successor

**Found by.** An independent model-run test of the input fixes (inputs2-3).

**Symptom.** `--skip-invalid-rows` saved two of three valid objects on one line, and counted one skipped row.

**Cause.** The braces were equal in number, so the object counted as closed.

**Fix.** An object is also unclosed if its last brace closes an inner one.

**Cost.** Such a file is refused.

**Test.** `test_truncated_object_with_a_brace_in_a_string_drops_no_successor` in tests/events/test_unambiguous_files.py.

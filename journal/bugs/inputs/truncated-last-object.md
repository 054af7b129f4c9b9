# A truncated last JSON object stopped `--skip-invalid-rows`

**Found by.** An independent model-run test of the input fixes (inputs2-2).

**Symptom.** Concatenated objects were refused if the file ended in or after a nested object. 0.5.0 skipped one row.

**Cause.** The fix of inputs1-8 took every second `{` for a possible row.

**Fix.** An inner object counts only if it is closed, and another object or the text's end follows it.

**Cost.** None.

**Test.** `test_truncated_last_object_with_a_nested_one_is_skipped` in tests/events/test_unambiguous_files.py.

# Valid JSON objects after a malformed one were dropped

Found by an independent model-run test of the input fixes (inputs1-8).

**Symptom.** With commas between 100 objects on one line, `--skip-invalid-rows` saved 10 of the 99 valid ones, and counted 1 as
skipped.

**Cause.** The reader accepted commas between objects, but resumed only at `}{` or a newline.

**Fix.** It also resumes at `},{` outside an array. An object that is cut off before its closing brace may take its
successors as its own parts. Among other objects on a line, that is now an error that can't be skipped. A line that is one
unclosed object as a whole is skipped and counted as one row, as in any file with one object per line.

**Rejected.** Resuming at a `{` that follows no `:`, `[` or `,` would read unescaped JSON inside a string as an event.

**Cost.** Such a file must be repaired before `--skip-invalid-rows` reads it.

**Test.** tests/events/test_unusual_files.py: `test_comma_separated_objects_continue_after_a_malformed_one` and
`test_truncated_object_among_others_on_a_line_is_refused`.

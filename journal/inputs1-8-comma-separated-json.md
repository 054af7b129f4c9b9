# Valid JSON objects after a malformed one were dropped

Found by an independent model-run test of the input fixes (inputs1-8).

**Symptom.** With commas between 100 objects on one line, `--skip-invalid-rows` saved 10 of the 99 valid ones, and counted 1 as
skipped.

**Cause.** The reader accepted commas between objects, but resumed only at `}{` or a newline.

**Fix.** It also resumes at `},{` outside an array. An object that is cut off before its closing brace still takes its successor
with it, or the rest of the line if it is cut inside an array.

**Cost.** None.

**Test.** tests/events/test_unusual_files.py: `test_comma_separated_objects_continue_after_a_malformed_one`.

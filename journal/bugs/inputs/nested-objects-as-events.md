# Nested objects of a malformed indented object became events

Found by an independent model-run test of the input fixes (inputs4-2).

**Symptom.** With `--skip-invalid-rows`, the elements of an array in a truncated object were saved as events, and the one object
counted as 10 rows.

**Cause.** The reader resumed at the next line, inside the object.

**Fix.** It resumes at the next brace that is indented no deeper than the object.

**Cost.** A malformed indented object is held in memory whole, as a valid one is.

**Test.** tests/events/test_json_objects.py.

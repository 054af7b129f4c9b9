# Nested objects of an unindented malformed object become events

Found by an independent model-run test of the fix for inputs4-2 (inputs5-3).

**Symptom.** With `--skip-invalid-rows`, a nested object with both IDs is saved as an event if its malformed parent spans lines without
indentation. A fuzzer of the reader shows the same if the parent's first line ends with a whole member, as `pprint` writes it.

**Cause.** The reader resumes at the next line.

**Fix.** After malformed text that ends after a colon or within an array, the next two objects must have the form of JSON Lines: one line each,
no further indentation, and no comma or bracket after them. Otherwise the import stops, and names both lines. Checking only one object missed
a missing comma, and counting only brackets missed a missing `[`.

**Cost.** Some malformed files that span lines or have commas between their rows now stop the import. Reading 300,000 lines, 1% of them truncated,
took 5.0 s of CPU time instead of 4.9 s, with the fix of inputs4-1.

**Test.** `test_nested_object_of_a_malformed_multiline_object_is_no_row` in tests/events/test_json_objects.py truncates four layouts at each
character, and deletes each character. It replaces the expected failure, which asked for a skip instead of a refusal.

**Open.** `{"a": [`, a line with one whole object, and then the file's end or rows of one line, are byte for byte a truncated line of JSON Lines and
valid rows. No reader can tell them apart, and a refusal would stop such logs. An expected failure in the same file shows it.

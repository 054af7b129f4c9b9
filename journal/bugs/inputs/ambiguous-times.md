# Ambiguous and rounded times were saved

Found by an independent model-run test of the input files (files-14).

**Symptom.** A serial number beside dates became 1970. `03.15.2024` was skipped while it disproved the order of the other
rows. float32 times merged three events.

**Cause.** Only the first chunk was checked, a contradiction was an ordinary invalid row, and any float width was accepted.

**Fix.** Each is an error that `--skip-invalid-rows` doesn't skip, in any chunk. float32 keeps its type inside lists and
nested fields, so its limit applies to IDs there too. A `value` with a decimal comma can't be skipped either.

**Cost.** Such files need `--timestamp-format`, or another export.

**Test.** tests/events/test_exact_events.py: both `test_contradiction_*` tests, and `test_rounded_float32_is_refused`.

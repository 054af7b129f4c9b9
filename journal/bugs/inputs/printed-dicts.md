# A file of printed Python dicts gave no events

**Found by.** An independent model-run test of the connectors (connectors2-15), in-process.

**Symptom.** The import succeeded with a warning, and saved nothing.

**Cause.** The lines were split at spaces, so each looked like a repeated header.

**Fix.** A file that starts with `{'` is refused.

**Cost.** None.

**Test.** `test_printed_dicts_are_refused` in tests/events/test_non_rows.py.

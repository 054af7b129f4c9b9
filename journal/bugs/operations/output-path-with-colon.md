# Exports failed for a relative path with a colon

**Found by.** An independent model-run test of the operator's tools (tools2-10).

**Symptom.** `export --output-directory export-12:00` and `recommend-all` ended with a traceback.

**Cause.** Arrow reads such a path as a URI.

**Fix.** These commands and `generate` pass absolute paths.

**Cost.** None.

**Test.** tests/cli/test_output_paths.py.

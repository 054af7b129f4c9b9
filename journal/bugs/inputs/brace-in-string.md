# A truncated JSON object dropped its successor

Found by an independent model-run test of the input fixes (inputs3-3).

**Symptom.** The successor had `}` in a string, and was not counted as skipped.

**Cause.** Braces in strings counted as syntax.

**Fix.** An inner object that parses up to the end of the malformed text stops the import.

**Cost.** None.

**Test.** tests/events/test_ambiguous_syntax.py.

# A blank row stopped `hide --file`

Found by an independent model-run test of the input fixes (inputs3-5).

**Symptom.** Its ID cell had only U+00A0.

**Cause.** It counted as a padded ID.

**Fix.** Cells that are empty after trimming are exempt.

**Cost.** None.

**Test.** tests/events/test_ambiguous_syntax.py.

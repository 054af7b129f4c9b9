# Rows after a reordered NumPy header had swapped IDs

Found by an independent model-run test of the input fixes (inputs3-4).

**Symptom.** `--skip-invalid-rows` skipped `# item_id,user_id` as a comment.

**Cause.** The spellings of repeated headers lacked the prefix.

**Fix.** They have it.

**Cost.** None.

**Test.** tests/events/test_ambiguous_syntax.py.

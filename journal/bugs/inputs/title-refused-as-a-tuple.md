# A title between two pairs of brackets was refused as a tuple

Found by an independent model-run test of the fix for inputs6-2 (inputs7-3).

**Symptom.** One item such as `(1, 2, 3) Go (Live)` stopped an import that 0.5.0 completed.

**Cause.** The pattern didn't check that the last bracket closes the first.

**Fix.** A cell is no collection if unquoted text follows a closing bracket.

**Cost.** None.

**Test.** `test_text_in_brackets_is_one_item_id` in tests/events/test_ambiguous_syntax.py.

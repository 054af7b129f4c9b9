# A list with a bracket in its first element was one ID

Found by an independent model-run test of the input fixes (inputs3-2).

**Symptom.** `hide --file` hid `[Tent [XL], Stove]`.

**Cause.** The pattern of inputs2-6 stopped at the first `]`.

**Fix.** It skips inner pairs of brackets.

**Cost.** None.

**Test.** tests/events/test_ambiguous_syntax.py.

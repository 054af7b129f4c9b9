# IDs were split at their pipes

Found by an independent model-run test of the input fixes (inputs3-1).

**Symptom.** With too few `--columns`, `sso|acme|ana,tent,click,1700000000` gave the user `sso`.

**Cause.** The fix of inputs2-4 guessed which separator is plausible.

**Fix.** That fix is undone.

**Cost.** A headerless file that either separator can split needs `--separator`.

**Test.** tests/events/test_ambiguous_syntax.py.

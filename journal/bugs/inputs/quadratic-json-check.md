# A truncated JSON line took quadratic time

Found by an independent model-run test of the clients and connectors (connectors3-6).

**Symptom.** An import took 36 s for a truncated line of 2.5 MB with braces in its strings. It now takes 1.4 s.

**Cause.** The fix of inputs3-3 decoded from each brace, and each error counted the lines of the whole text.

**Fix.** One backward scan finds the last object's start.

**Cost.** None.

**Test.** `test_decode_attempts_for_a_truncated_object_do_not_grow_with_its_braces` in tests/events/test_ambiguous_syntax.py.

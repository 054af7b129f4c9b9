# A copy of a command got another version

Found by an independent model-run test of the fix for writes4-2 (inputs5-1).

**Symptom.** A copy with the same write ID got 200 with a later version: `publish` after a build, `discard` after a rollback, and a
rollback after two others. No command applied twice.

**Cause.** A copy read the stored result only instead of a 409. Otherwise it inferred its own, and overwrote the stored one.

**Fix.** A transaction stores a result only if there is none, and otherwise returns the first.

**Cost.** None: it replaces the unconditional write.

**Test.** `test_copies_of_a_rollback_return_one_version` in tests/server/test_write_order.py.

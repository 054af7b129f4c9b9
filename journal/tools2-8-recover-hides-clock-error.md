# A failed `recover` only recommended `recover`

**Found by.** An independent model-run test of the operator's tools (tools2-8).

**Symptom.** One of two remaining storage clocks was 5 s ahead. Through a server, the command failed without naming the clocks.

**Cause.** During an outage, a server replaces the text of each 503 by the awaited nodes.

**Fix.** `/v1/recover` keeps its own cause before that text. The clocks must still agree.

**Cost.** None.

**Test.** tests/server/test_recovery_errors.py.

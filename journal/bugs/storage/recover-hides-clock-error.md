# `recover` failed with one wrong clock

Found by an independent model-run test of the operator's tools (tools2-8).

**Symptom.** One of two remaining storage clocks was 5 s ahead. The command failed, and through a server didn't name the clocks.

**Cause.** The new version is a time, which must exceed that of any earlier recovery, and not that of a later one. During an outage, a
server replaces the text of each 503 by the awaited nodes.

**Fix.** The recovery takes the later clock, and waits for the difference. Whichever clock is right, the version is then a true time during
the recovery. `/v1/recover` keeps its own cause before the server's text.

**Cost.** That wait, of at most 2 minutes. Writes still get 503 until the clocks agree.

**Test.** tests/log/test_recovery_clocks.py and tests/server/test_recovery_errors.py. Real nodes whose clocks differed by 20 s recovered in 28 s.

**Open.** A larger difference is still refused, because correcting a clock is faster than the wait. No shorter wait is safe: the version must reach the later
clock, which may be right, and if the earlier one is right, a recovery within the difference would issue a lower version.

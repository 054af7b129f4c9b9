# removal5-2: a paused server subtracts another amount than it added

Found by an independent model-run test of user removal (removal5-2).

**Symptom.** A server was paused for 20 s while 500 users clicked an item. After their deletion, the 5 remaining users' score was 76% too high there, without a flag.
A pause during the deletion makes it too low.

**Cause.** `apply_frame` shifts times by the local time minus `sent_at_ms`, which includes the frame's delay. Each second changes a count by 0.08%,
and [the bounds](removal4-2-bulk-deletion-rounding-errors.md) allow for about one.

**Fix.** Open, and not attempted. The minimum difference of a connection would exclude delays, and a server's own frames need no shift.

**Test.** `test_deletion_reverts_the_events_of_a_delayed_frame` in tests/server/test_inexact_count_builds.py is the expected failure.

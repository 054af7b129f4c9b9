# removal5-2: a paused server subtracted another amount than it added

Found by an independent model-run test of user removal (removal5-2).

**Symptom.** A server was paused for 20 s while 500 users clicked an item. After their deletion, the 5 remaining users' score was 76% too high there, without a flag.
A pause during the deletion made it too low.

**Cause.** `apply_frame` shifted times by the local time minus the frame's, which included the frame's delay. Each second changes a count by 0.08%,
and [the bounds](bulk-deletion-rounding-errors.md) allow for about one.

**Fix.** Frames have no time. A sender states its time once per connection, and the round trip bounds the clock difference from both sides. A stream's shift starts at 0,
and changes only if it is outside those bounds. A delay only widens them. Live states start at the cluster's time, so the shift normally stays 0.
With the same pauses, all scores were within 2%.

**Cost.** One message per connection, and a changed protocol between servers.

**Test.** `test_deletion_reverts_the_events_of_a_delayed_frame` and `test_delayed_handshake_does_not_shift_the_times` in tests/server/test_inexact_count_builds.py.

**Other attempts.** Rejected on paper: the minimum difference of a connection is wrong if its first frame is late, as after a pause that ended the previous connection.

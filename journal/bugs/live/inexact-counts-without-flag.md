# removal4-1: deletions on a graph of 0.5.0 left wrong trends without the flag

Found by an independent model-run test of user removal (removal4-1).

**Symptom.** On an upgraded cluster, and in a saved model, 5 users' trend vanished when 300 users with one click each were deleted. It also did when 5 repeat users
were deleted before 100 others. After 50 new accounts were deleted, their item kept 10 times its correct score. Deleting 5 crawlers also ended the trend.

**Cause.** [core2-4](deleted-repeat-users-end-trends.md) flagged only repeated pairs, by their share of the count at their own removal. Later removals raise that share.
And a removal applied the weights of new accounts, which a build of 0.5.0 didn't have.

**Fix.** Removals from format version 4 have no account weight. Each removal from a history without CountLevels carries a bound on its error: 3% if the user has one event
per item and too few items for a crawler, and otherwise all of it. A server sums those by item and half-life. While a sum exceeds both a quarter of the remaining count
and 0.5, which is less than a click, responses have `pool_degraded` and the server requests a build.

**Cost.** On such a graph, most deletions of a recently active user now set the flag until that build. The bounds take 16 bytes per trending item, allocated on first use.
Deleting the users of 1M events takes 0.4 CPU-s, as before.

**Test.** tests/api/test_inexact_counts.py. It replaces a test that required no flag after 100 buyers were deleted. That test kept today's rounded counts.
With the counts of 0.5.0, the deletion left a score that was 64% too high.

**Since format version 7.** A deletion subtracts nothing from the version's counts, so this fix and its tests are gone. See [Short history rows](../../decisions/memory/short-history-rows.md).

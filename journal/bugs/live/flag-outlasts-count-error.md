# removal5-1: `pool_degraded` outlasted the error of a count

Found by an independent model-run test of user removal (removal5-1).

**Symptom.** After a rollback, 2,000 of an item's 2,005 users were deleted, which set the flag. It stayed after 500 later users had reduced the error to 0.1%,
because a server's request doesn't end a rollback. A `Recommender` still had it when its clock was a year later.

**Cause.** Only removals compared [the bounds](inexact-counts-without-flag.md) with the tolerance.

**Fix.** While an item is inexact, each log read, or update of a `Recommender`, compares them again.

**Cost.** Meanwhile, each scans a bitmap up to the first item that is still inexact. So the logged `item_count` is an upper bound.

**Test.** `test_flag_ends_when_*` in tests/api/test_inexact_counts.py and tests/server/test_inexact_count_builds.py.

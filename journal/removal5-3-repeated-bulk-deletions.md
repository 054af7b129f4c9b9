# removal5-3: the errors of repeated bulk deletions add up

Found by an independent model-run test of user removal (removal5-3).

**Symptom.** 150 times, 200 users clicked an item and were deleted. On a cluster and in a `Recommender`, the score of the 2 remaining users was then over 40% too low, without a flag.

**Cause.** [The bound](removal4-2-bulk-deletion-rounding-errors.md) follows the largest count and its users, but not the number of additions and subtractions.

**Fix.** Open, and not attempted. A plain sum of the bounds would also set the flag after ordinary deletions from a popular item.

**Test.** `test_accumulated_errors_of_bulk_deletions_set_the_flag` in tests/api/test_inexact_counts.py is the expected failure.

# removal5-3: the errors of repeated bulk deletions added up

Found by an independent model-run test of user removal (removal5-3).

**Symptom.** 150 times, 200 users clicked an item and were deleted. On a cluster and in a `Recommender`, the score of the 2 remaining users was then over 40% too low, without a flag.
In a `Recommender`, 12,000 single users who clicked and were deleted in turn also changed a count of 40,000 users by 30%.

**Cause.** [The bound](bulk-deletion-rounding-errors.md) followed the largest count, but not the number of additions and subtractions.
And a new user's dither follows the user count, so each repetition had the same rounding errors.

**Fix.** Each live removal adds the bound's share of its subtrahend to the bound. So the flag is set once the deleted events outweigh the remaining count about 20 to 250 times, in any number of steps.
The bound also shifts the item's dithers, so that rounding errors don't repeat.

**Cost.** The bounds take 16 bytes per counter with a live removal, at most 128 MiB. After a version's first deletion, each event reads its item's bound.
The kernel took 0.8 to 1.5 µs per event with and without that, on a busy machine. The flag is set earlier: at the second of those 150 repetitions.

**Test.** The last three tests in tests/api/test_inexact_counts.py.

**Other attempts.** The first version only summed the bounds. It left the 30% without a flag, and rounded each sum up, which doubles a bound within 16,384 removals.
Rejected on paper: a sum of each removal's whole bound would set the flag after ordinary deletions from a popular item.

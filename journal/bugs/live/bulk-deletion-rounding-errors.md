# removal4-2: rounding errors of a bulk deletion replaced the other users' trend

Found by an independent model-run test of user removal (removal4-2).

**Symptom.** On a real cluster with a current graph, 20,000 of an item's 20,005 users were deleted. Its score was then between 0.005 and 5 times the correct one.
With live events, it was up to 12 times. Responses had no flag.

**Cause.** Counters round each sum to 1/16,384 octave, and times to seconds. Those errors follow the largest count, and stay when it is subtracted.

**Fix.** The errors of the additions are already in a counter, so no subtraction can be exact. The bounds of [removal4-1](inexact-counts-without-flag.md)
now include 0.1% of the largest count before a removal, plus 0.004% times the square root of its users. The flag ends with the requested build, or when the
inexact part has lost its last user, so deleting all users of a spam item needs no build.

**Cost.** A deletion of about 99% of a count of hundreds of clicks sets the flag. If the quality gate holds the smaller graph, the flag lasts until its publication.
An item with such a count takes 16 more bytes at its first removal.

**Test.** `test_rounding_errors_of_a_bulk_deletion_set_the_flag_until_the_count_is_exact` in tests/api/test_inexact_counts.py, and tests/server/test_inexact_count_builds.py.

**Since format version 7.** The bounds cover only live events. See [Short history rows](../../decisions/memory/short-history-rows.md).

**Since [changed words](../../decisions/live/changed-words.md),** a shard counts in doubles, and the bounds are deleted.

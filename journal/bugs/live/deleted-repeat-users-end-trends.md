# core2-4: deleting repeat users ended other users' trends

Found by an independent model-run test of the core (core2-4).

**Symptom.** An item that 50 users had made first for a visitor fell to rank 513, without a flag, when 10 users were deleted who had
clicked it daily for 100 days. The next build restored it.

**Cause.** A history has one time per user and item. A removal subtracted all of the pair's events at the newest time, but the build decayed each by its own.
The same mistake had two more forms. A history rounds one click up by 2%, so deleting 300 users with one click each erased the counts of 5 others.
And a build weighs a new account by its partition's established length, but the removal used the whole graph's.

**Fix.** A build rounds each pair's four decayed counts to 8-bit levels, and sums the rounded values. Format version 6 of the serving files lists
those levels in the history's appendix wherever they differ from the entry's level. A removal carries them and subtracts them.

A graph of 0.5.0 lacks the levels, so its removals remain estimates. At first, they set `pool_degraded` once the removals of pairs with several events had halved a count.
[removal4-1](inexact-counts-without-flag.md) replaced that rule.

Rejected: subtracting only the newest event would leave a deleted user's recent repeats in the counts. Flagging every repeated pair of an old graph would degrade
the cluster at nearly every deletion. Storing levels without rounding the build's terms would keep the 2%.

**Cost.** 4 bytes per user, and 8 per pair that has several events or belongs to a new account. `coengage plan` omits both, as it doesn't know the repeats.
A pair's share of a count is rounded by up to 3%, like a live event's. The rounding of a history's times still leaves about 0.1% of what is subtracted.
A build of 2M events spends 0.12 CPU-s more in these steps, of 22.

**Test.** tests/api/test_deleted_repeat_users.py. The reference of tests/build/test_item_counts.py now rounds each pair, with the same tolerance.
On a real cluster of two shards, the item now stays first, within 0.4% of its score after a rebuild. After an upgrade from 0.5.0, one ordinary
deletion set no flag. That of the 10 users set it, until the requested build restored the item.

**Since format version 7.** A deletion subtracts nothing from the version's counts, so this fix and its tests are gone. See [Short history rows](../../decisions/memory/short-history-rows.md).

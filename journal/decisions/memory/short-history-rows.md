# Short history rows

## Problem

Histories set the server count. For the reference load with 90 days, a version of format 6 had 1,728 GB of them (derived): 940 of entries, at 20 bytes
per user and 8 per pair, and 788 of appendixes, which no request read. A request needs times and strengths only of the items that can be seeds.
Of the others it needs the index, to exclude them.

## Design

A row has all item indexes, and a detail (level, types, time) up to the last entry whose rank is below `ranking.seed_rank_limit`. Live events only add
strength before an entry, so a later entry never becomes a seed. The build knows the limit, because the replay tuning doesn't change it.

The appendix had three uses:

| Use | Format 6 | Format 7 |
| --- | --- | --- |
| Recognizing a retry of an event that the version has read | A fingerprint of every event | The event is not newer than its entry, and the entry has its type |
| Subtracting a deleted user from the version's trending counts | Four levels per pair that has several events, a bot marker, and error bounds on every server | Not done. The counts stay until the next build, like the scores. |
| Finding all items of a deleted user | Items and details beyond the newest 10,000 | The same list as the other items |

- **Future timestamps keep their fingerprints.** An event's time is the earlier of its timestamp and its acknowledgement, so the retry of such an event
  is newer than its entry. The build stores a fingerprint only if the timestamp's second is later than the pair's.
- **An item without a detail** counts as having all types, and the time of the row's last detail. That is an upper bound, so no retry counts twice.
  A newer event on it assumes one earlier click.
- **The type bits stay.** Without them a detail would take 3 bytes, but a late purchase of a viewed item would wait for the next build.
- **Trending leaders skip blocked items, not only hidden ones.** Otherwise the items of deleted spammers, whose counts now stay, would fill the list.
  Clearing such an item's counter was rejected: a live event that arrives before the deletion on one replica and after it on another would
  give different counts.
- **The error bounds of live removals stay.** The first plan deleted all of `live/count_errors.py`. But half of it guards the subtraction of live events,
  which [left a count 12 times too high](../../bugs/live/bulk-deletion-rounding-errors.md), and has nothing to do with the appendix.

## Results

A generated graph of 2M nodes had 620,000 users, 25.0M pairs and 32.1M events, and a rank limit of 32.

| Bytes | Format 6 | Format 7 | The change's own gain |
| --- | --: | --: | --: |
| Per user: offset and header | 20 | 20 | |
| Per pair: index and detail | 8 | 6.1 | 75 per user |
| Per event: the appendix | 5.4 | 0 | 277 per user |
| **Per user, in all** | **619** | **267** | |
| Per pair, in all | 15.4 | 6.6 | |

A user had 21.4 details for 40.3 pairs. Users with at least 100 pairs had 50, not the 35 that we first guessed: a purchase stays a seed behind many clicks.
With 128 pairs and up to 50 details, a row has at most 732 bytes, which is 659 GB for the reference load (derived). Tuning can raise the rank limit to 256,
and nearly every item then keeps its detail. So does a log without timestamps, whose items all share a rank.

Recall@20 / recall@200 in percent, from `coengage evaluate --replay --builds 2` without tuning, on commits 5a91b15b and 92d3d862:

| Log | Queries | Whole rows | Short rows |
| --- | --: | --- | --- |
| deskdrop | 8,831 | 31.66 / 64.39 | 31.65 / 64.41 |
| grocery | 20,000 | 2.21 / 8.23 | 2.26 / 8.25 |
| rees46 | 20,000 | 48.66 / 73.17 | 48.65 / 73.17 |
| kuairand | 20,000 | 14.14 / 50.42 | 14.14 / 50.42 |
| globo | 20,000 | 49.79 / 78.47 | 49.78 / 78.48 |

CPU time in µs, from `benchmarks.engine` with 1M nodes and batches of 8. The same commits ran alternately, on a machine with more runnable threads than cores.
That noise exceeds any difference in a request, which reads the same words as before. An event was cheaper in all five pairs of runs.

| | Whole rows | Short rows |
| --- | --- | --- |
| A request | 38.4, 36.4, 37.9, 33.8, 36.1 | 39.2, 31.0, 36.8, 37.6, 44.8 |
| An event | 1.92, 1.91, 1.99, 1.80, 2.06 | 1.76, 1.40, 1.74, 1.68, 1.87 |

Not built: a cap of 256 items, and older items as gaps in a hashed bitmap. They would save a tenth and a third more (derived), but return seen items or
exclude unseen ones, and a deletion would need a second, exact file.

## Earlier versions

A conversion keeps all details and fingerprints of an old row, because it knows neither the rank limit nor which timestamps were in the future.

## Room for dislikes and repeated purchases

Not built. Dislikes got [files of their own](../ranking/impressions-and-dislikes.md).

`is_truncated` takes a byte of the header, of which 7 bits are free. With one of them set, a word after the items has two 16-bit counts, and these lists
follow, before the fingerprints:

| List | Record | Read by |
| --- | --- | --- |
| Dislikes | The item's index, 4 bytes | The exclusions, and the seeds of negative weight |
| Purchases | The item's index, a 16-bit count, and the last purchase's age in a detail's 15-bit form: 8 bytes | The source `repeat` |

A request finds them from the header alone. Rows without the bit are unchanged, so users without such events cost nothing and no file needs a conversion.
They are not columns of the details, because an item that was last bought a month ago has no detail, and a disliked item must not count as an engagement.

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

A conversion keeps all details and fingerprints of an old row, because it knows neither the rank limit nor which timestamps were in the future.

## Room for dislikes and repeated purchases

`is_truncated` takes a byte of the header, of which 7 bits are free. With one of them set, a word after the items has two 16-bit counts, and these lists
follow, before the fingerprints:

| List | Record | Read by |
| --- | --- | --- |
| Dislikes | The item's index, 4 bytes | The exclusions, and the seeds of negative weight |
| Purchases | The item's index, a 16-bit count, and the last purchase's age in a detail's 15-bit form: 8 bytes | The source `repeat` |

A request finds them from the header alone. Rows without the bit are unchanged, so users without such events cost nothing and no file needs a conversion.
They are not columns of the details, because an item that was last bought a month ago has no detail, and a disliked item must not count as an engagement.

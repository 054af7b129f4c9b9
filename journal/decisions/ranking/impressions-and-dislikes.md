# Impressions and dislikes

**Problem.** In 0.5.1, page two of a feed equaled page one, and a disliked video stayed first for 300 of 300 users. Impressions are several times
as many as all other events: 80B a day for the reference load. Item indexes change with every version, so a list of them can't outlast one.

**Choice.** Both are lists of 32-bit item hashes, by the user's hash, in a ring of 128-byte blocks (`live/feedback/`). A request turns its user's
hashes into keys, and stages them as exclusions. [The manual](../../../docs/feeds.md) has the rules.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| Where are impressions? | In one ring per server, with a subscription of its own. Builds drop their rows as they read the log. | In the version: retractions and restarts would need no code, but every build would merge and ship a day of them. In the event ring: they would displace engagements. |
| Where are dislikes? | In files of hashes, which a load copies into a second ring that never wraps | [History rows](../memory/short-history-rows.md#room-for-dislikes-and-repeated-purchases): a user or an item with only dislikes has no index. In the impressions' ring: a flood would overwrite them. |
| From a hash to an index | Indexes follow the hashes' order, so a directory and 16 bits per item suffice: 2.5 bytes | A hash table takes 9 bytes. Hashing the candidates instead costs the same for a user with one impression. Stable item numbers need a dictionary that expires. |
| Times | One per block, rounded up to a 32nd of the duration | One per entry doubles the memory. |
| Equal hashes | Both items are excluded. A candidate meets one of 500 hashes with a chance of 1 in 8 million. | 64 bits double the memory. |
| A retraction, or another shard | A new ring replays the log. Beside the old one it takes the other half of the memory, and in a swap it replaces it. | Removing entries needs their offsets. Even a retraction of old backfill causes this replay. |
| A replay that is not finished | The version counts as lagging, so its reads go to other servers or get the flag | Waiting for it would prolong an outage by a day's replay. |
| A dislike's neighbors | Their staged values are halved once, so the fusion network sees consistent inputs | Negative entries would remove weak candidates. The factor is not tuned, for lack of a log with dislikes. |

The accumulator has room for 224 exclusions beyond the earlier limits. Keys that don't fit are removed by a scan, which only the deepest read of a user with
over 16,000 seen items needs.

## Quality

A simulated feed had 3,000 users, pages of 10 and a fit every hour. These are its third hour's figures for two seeds. KuaiRand's skips were not available.

| | Engagements per item shown | Items shown before |
| --- | --- | --- |
| No exclusion | 0.065, 0.064 | 91%, 91% |
| **Impressions** | **0.228, 0.223** | **None** |
| The caller's own `exclude_items` | 0.226, 0.221 | None |

## Cost

`benchmarks.feedback` with 1M nodes and batches of 8, where a plain request took 64 to 70 µs. Three runs, on a machine with over twice as many runnable threads as cores.

| The user has | CPU time, relative to an engine without such types |
| --- | --- |
| Nothing | 1.05, 1.08, 1.04 |
| The best 100 candidates as impressions | 1.16, 1.18, 1.19 |
| The best 500 | 1.56, 1.53, 1.52 |
| 500 random items | 1.54, 1.42, 1.42 |
| 10 dislikes | 1.31, 1.30, 1.32 |

**The aim of 1.15 for 500 impressions is missed.** An engine without such types only tests a flag four times, which we did not measure.
A write took 150 to 210 ns per impression on one thread. So a server of the reference load, with 4B of them, needs at least 10 minutes for a replay (derived).

| Change | Effect with 500 impressions, one run each |
| --- | --- |
| A bitmap of 64 KiB in front of the new items' buckets | Their search fell from 9 to 3.5 µs |
| Vector copies of blocks, a branchless match, a vector scan for lowered neighbors | None, so they were dropped |
| Huge pages for the directory and the tags | None on this machine |

Wrong guess: that instructions were the cost. By `perf`, 16 of the 30 added µs are in the loops that wait for the directory and the tags: two dependent cache misses per impression.
One line per bucket, with its first index and 29 tags, would halve those, for 3.2 to 4 bytes per item. Only keys stored in the ring would avoid them, and a publication would have to translate those.

One fault campaign with `seen_durations` set (`--swaps`, 6 faults, 11 versions) had no violation, once the expected event counts left out the impressions.
It does not check the exclusions themselves.

## Machines

`coengage plan` for the reference load with two attributes and 80B impressions a day. It assumes that 30 impressions of a user expire together, which gives 7.2 bytes each.

| | Machines |
| --- | --: |
| Impressions come out of the graph memory | 136 |
| **They first take half of the live memory's eighth,** because more shards have fewer events each | **113** |

**The aim of 110 is missed.** One shard fewer would need about 2 GiB more per server for a fifth of the list entries, and a larger event ring.

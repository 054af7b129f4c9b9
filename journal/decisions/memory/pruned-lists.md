# Pruned item lists on every server

## Problem

Release 0.5.1 sharded the item lists that didn't fit on a server, and each batch of requests then waited for every shard.
At 150M nodes the best run had a p99 of 101 ms, and one with a slow server 1,582 ms. The capacity model gives 675 GB of lists
for 2B items, or 65 entries per item, and a server of 256 GiB has about 110 GB for them.

## Decision

Every server holds all lists, pruned to a byte budget by one global threshold. That is a fifth of the entries at 2B items, and
costs **0.3% of recall@20 and 1.9% of recall@200** on nine real logs, or 3.0% and 4.5% on the worst. Tail items lose 9%.

All logs have fewer than 100,000 items. Cluster and trending lists cover far less of 2B items, so production could lose more.

Below, "a / b" is the relative change of recall@20 / recall@200 in percent, for a user's next ten new items.

## Options

A prototype replaced the lists inside 0.5.1's engine, on eight to ten logs. Two of those, yelp2018 and amazon-book, had the worst recall@200,
and are not among the nine on which the product was measured. With them, pruning to a fifth lost -1.0 / -2.3.

| Design, at a fifth of the entries unless stated | Mean | Why not |
| --- | --- | --- |
| **One threshold on `rate^0.75 * weight / list's total`** | -1.0 / -2.3 | |
| The same, with the hop for every request | -1.0 / -1.5, with curves | The main request must not traverse the graph |
| Whole lists for the most engaged items, at 12% | -13 / -11 | Most bytes, and many seeds, belong to items with 6 to 100 engagers |
| The item's cluster list in place of the lost entries | -1.8 / -3.0 | With production's 8,000 items per cluster |
| Lengths by each shard's own seeds, with the hop | -0.9 / -1.6 | No gain for a copy per shard |
| Shared lists for small groups of items | | No better than spending those bytes on own lists |
| An event fetches its user's whole lists, at 8.5% | -0.3 / -0.4 | Remote reads, and a store whose size follows the traffic |
| Each server holds the lists of its users' seeds | 0 | 255 GB at 16 shards, and remote reads for `seed_items` |

The rate favors recent engagers. With the degree instead, item lists alone lost -7.7 / -9.9 on globo at 12% of the entries, against -0.2 / -2.3.
Each build partition ranks its own engagements by time, in 16 steps, because partitions are random samples of the users.

## The product's recall

`python -m benchmarks.pruning DATASETS OUTPUT`, one run, through `Recommender`. Graphs have the largest graphs' list lengths. A log has up to 40,000
plain queries, and a quarter as many of each other kind. The prototype's standard errors were 0.2 to 0.4 points for most logs, and at most 1.2.

**Unpruned,** against release 0.5.1, each tuning itself: -0.2 / 0.0 on average. Eight logs are within 0.32%. grocery has -1.8 / -0.1, from tuning's
noise: with 0.5.1's tuned values it has +0.1 / +0.3.

**A fifth of the entries, with 31 index bits,** against the unpruned graph:

| Log | Plain | Tail @200 | Coverage | Similar items | One seed item | A filter that admits a tenth |
| --- | --- | --: | --: | --- | --- | --- |
| deskdrop | -0.3 / -0.1 | -4.9 | -21.5 | +5.0 / +7.4 | -0.4 / -0.6 | -0.4 / 0.0 |
| globo | -0.1 / 0.0 | -0.1 | -15.7 | -9.4 / +2.8 | -0.1 / 0.0 | 0.0 / 0.0 |
| gowalla | -3.0 / -4.5 | -14.0 | -2.6 | +12.1 / +27.7 | +11.5 / +0.4 | -2.9 / **-8.3** |
| grocery | +1.4 / +0.3 | +7.3 | +50.0 | +34.4 / +57.4 | +9.5 / +2.7 | +1.1 / +5.4 |
| kuairand | -2.0 / -3.5 | -18.5 | -7.9 | +10.8 / +13.3 | +1.0 / +3.3 | -3.0 / -1.5 |
| movielens | +3.1 / -1.8 | -10.5 | -20.3 | -2.7 / +15.0 | -1.8 / +0.5 | -2.4 / +1.0 |
| rees46 | -0.9 / -4.4 | -11.6 | -3.6 | -0.8 / +7.8 | -1.6 / +1.5 | -1.7 / -0.8 |
| tiktok | -0.6 / -3.1 | -26.9 | -20.0 | 0.0 / +23.1 | -7.7 / -3.2 | -2.8 / -0.5 |
| tmall | -0.4 / +0.3 | -1.3 | -0.4 | +7.4 / +22.1 | +5.7 / +4.0 | +0.3 / -2.1 |
| **Mean** | **-0.3 / -1.9** | **-8.9** | **-4.7** | **+6.3 / +19.6** | **+1.8 / +1.0** | **-1.3 / -0.8** |
| Mean with each log's own, longer lists (`--own-limits`) | -0.8 / -0.6 | -1.0 | -4.0 | +2.7 / +11.1 | -0.3 / +2.8 | -0.5 / -0.5 |
| The worst log with those | -2.8 / -2.4 | -9.0 | -31.0 | -2.0 / -0.6 | -2.4 / -0.6 | -1.8 / -3.5 |

Tail items are the least engaged ones, which have a fifth of the engagements. Coverage counts the distinct recommended items, and is -11.5 without grocery.
Similar items gain at 200 because most unpruned lists are shorter than that, and the hop isn't.

The targets were mean losses of at most 1.5% and 2.5% for plain requests, and 5% of recall@200 for the others. All means meet them. The filter on gowalla doesn't.

### The floor

At equal bytes:

| Entries that every list keeps | Plain | Its worst log | Tail @200, and the worst | Coverage | Filter, item lists only, @200 |
| --: | --- | --- | --- | --: | --: |
| 0 | -0.5 / -1.7 | -2.9 / -4.5 | -9.6, -25 | -6.1 | +13.7 |
| **1** | -0.3 / -1.9 | -3.0 / -4.5 | -8.9, -27 | -4.7 | +12.8 |
| 2 | -0.3 / -2.0 | -3.0 / -4.8 | -7.8, -28 | -3.5 | +12.0 |
| 4 | -0.6 / -2.3 | -3.1 / -5.3 | -7.6, -31 | -0.1 | +8.7 |

We expected a higher floor to protect tail items. It doesn't: their mean improves only through grocery and movielens, and the worst log gets worse.
One entry costs 0.2 points, and gives every item a neighbor from which the hop can start. The floor has priority, but gives way too if it doesn't fit, because the budget is a server's memory.

### The hop

A pruned seed divides the pruned share of its weight among its first 64 neighbors. The heaviest 32 become seeds, or 256 with a `filter`.
It reuses the accumulator and the selection of results. The prototype divided by each neighbor's total weight. We assume equal totals instead, which saves reading those lists twice.

| The hop's weight, relative to the pruned share | 0 | 0.3 | **1** | 2 | 4 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Filter on gowalla | -4.6 / -13.6 | -3.9 / -10.4 | -2.9 / -8.3 | -2.7 / -7.1 | -2.9 / -6.4 | -3.6 / -6.5 |
| Filter on rees46 | -4.7 / -3.0 | -2.8 / -1.6 | -1.7 / -0.8 | -0.9 / -0.5 | -0.2 / +0.1 | +0.3 / +0.5 |
| Filter, mean of five logs | | | -1.9 / -2.3 | -2.0 / -2.1 | -2.6 / -1.9 | -4.0 / -2.0 |

No weight brings gowalla within 5%, and larger ones trade recall@20 for it, so the weight stays 1.

The first version of similar items put the item's live queue after the whole extended list. On globo, a news log whose best neighbors are newer than the graph,
that lost 21% of recall@200. The queue now follows the first 160 items, the longest unpruned list of a large graph, which gives +2.8%.

## The format

| | 0.5.1 | Now |
| --- | --- | --- |
| An entry, up to 67M items | 4 bytes | 4 bytes, with the same levels |
| An entry, above that | 5 bytes | 4 bytes |
| A row | 14 bytes | 6.2 bytes, or 2.2 if it is empty |
| 2B items with 13 entries each (derived) | 158 GB | 116 GB |

User and cluster lists have the same format, so the kernel for 5-byte entries is gone.

- **Weights.** A list has one of 256 power laws, and the bits that the index leaves correct each entry. By itself, the coding for 31 index bits changes plain recall by -0.5 / 0.0,
  and by -2.4 / -0.5 at worst. Our first version put the fitted curve halfway between two levels, so even a perfect fit got half a step of error. A property test showed that.
- **Header.** It is a float32 scale, whose low 13 bits hold the curve and the pruned share, so reading the scale needs no mask. PageRank's stored weights have fewer
  mantissa bits than remain, so their lists lose nothing. Other lists' scales move by up to 0.05%.
- **Directory.** A cache line has a base and 30 offsets of 16 bits. One-byte lengths would save 1.1 bytes per item, or 2% of those 116 GB, but need a sum of up to 55 lengths per lookup,
  and can't describe the small graphs' lists of 500 entries.
- **Not built:** sorted codings. The prototype derived 28 to 32 bits per entry for 2B items, and decoded them 60% slower. User lists aren't pruned: they are sharded, and take
  about 4 GB per server at 29 shards (derived from 0.5.1's format).

## The budget

The `lists` stage returns a histogram of each partition's words over 2,048 priorities, which are 1.6 to 3.1% apart in utility. `item-lists` is the last stage, so its budget is exact:
whatever the sizes of all other files leave. Estimates of the ID tables would have let it overlap with `encode`, but must follow every format, and a wrong one makes servers refuse the version.
The price is that servers download the lists after the build, and that the build reads them twice.

## Where the time goes

[`measure_pruning_cost.py`](../../experiments/measure_pruning_cost.py) on 500,000 generated nodes, with 13M entries, on a machine with more runnable threads than cores. Requests are
ranked in batches, without the fusion network or the response's text. They show the best and the worst of six rounds.

| | Unpruned, 24 bits | Unpruned, 31 bits | A fifth, 31 bits |
| --- | --- | --- | --- |
| Item lists, MB | 53.4 | 53.4 | 12.3 |
| The build, CPU-s | 28.8 | 28.5 | 30.8 |
| Seed rates | 0.09 | 0.09 | 0.08 |
| The histogram | 0.25 | 0.25 | 0.27 |
| `item-lists` | 0.56 | 0.73 | 0.54 |
| A plain request, µs | 8.8 to 21.1 | 9.5 to 20.9 | 8.8 to 19.3 |
| One seed item | 3.0 to 7.4 | 3.3 to 7.7 | 8.4 to 16.8 |
| A filter | 19.5 to 26.0 | 11.7 to 29.2 | 28.1 to 58.0 |
| Similar items, in Python | 410 to 1,020 | 410 to 820 | 890 to 1,670 |

Pruning takes 3% of a build's CPU time. The hop about doubles the time of the requests that take it.

## Earlier versions

A manifest's sharded item files become common files when it is read, and a server may fetch them from the servers of any shard. We checked that with a data directory of 0.5.1 that had
6% of its lists replicated, also after deleting the workers' copies. All 180 responses had the same IDs, and 178 the same scores. Such a version isn't pruned, so it may not fit until the next build.

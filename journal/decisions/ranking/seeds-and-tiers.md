# Seed choice, and responses that are prefixes of each other

## Seeds

Release 0.4.0 took the 32 items that arrived last. A month-old event that arrived late led the response, and 32 impressions of
weight 0.001 removed a purchase. Its 127 linear levels made all weights below 0.06, or above 195, equal.

| Option | Problem |
| --- | --- |
| Take the 32 highest products of strength and rank weight | Scans up to 10,000 entries per request, and impressions still push the purchase down the ranks |
| A rank per event type | Doesn't cover a later `value` field, or repeated events |
| **Rank = strength of all newer items / own strength** | None found. It equals the old rank for equal strengths, and the scan stops early. |

Levels are logarithmic, 12 per octave. Weights count in units of the lightest type, but at least a sixteenth of the heaviest.
With the heaviest type's quarter as the unit, a purchase weight of 100 would have made clicks too light for the pool.

A live event is a retry if the history has its item and type at the same or a later second. That also drops a late repetition of an
older event until the next build, which changes only a strength. Exact identities would cost 8 more bytes per stored event.

## Tiers

The top 10 depended on `count` through the entry budget and through `head_limit`. Hidden and excluded items used up the budget.

Growing the budget with the number of exclusions would tax every long history. Reading deeper only for a short response doesn't
work either: trending and popular items fill it, and nothing personal is left. So the budget grows fourfold while fewer than 200
neighbors survive, whatever the count. Further reads and the fill come after all earlier results, with the lowest score.

`head_limit` could have applied to every prefix. On Last.fm that cost 9% of recall@20 (0.2547 to 0.2319), so it is a share of 200.

A remote list is always read whole, so reading deeper needs no further round. Long lists are the replicated ones anyway.

## Carts

A request's seed items weighed as much as one click each, so a long history drowned them. Together they now weigh four times the
user's seeds, and come first, where the network reads its first-seed feature. On grocery, with three items of a real basket, the top 10's
overlap with the home feed fell from 80% to 65% (500 requests). Bestsellers and the user's cluster are in both. We didn't measure recall,
or try other ratios.

## Where a request's time goes

One profile at 500,000 nodes, compiled for AVX2, on a busy machine: 24.5 µs with a tuned entry budget of 4,096, a head limit and the network.
Without the network it is 16.9, without the head limit 20.0, and with half the budget 22.0. Summing takes 23%, selection and sorting 18%,
the features and network 19%, staging 13%, the head limit's own pass 7%, and JSON 7%. No instruction has over 2.1%. Restricting the head
limit's pass to high scores might save 1 µs, which doesn't pay for a second path.

## A trend of one user

`benchmarks.trend_latency --nodes 100000` now misses an item with a single engager in 86 of 150 trials. Release 0.4.0 missed 4 of 500.
We suspected the tuned weights or the network. The cause was earned influence. Misses in 300 trials in one process, by the engager's history length:

| | 1 to 3 (35 trials) | 4 to 7 (83) | 8 to 15 (72) | More (110) |
| --- | --: | --: | --: | --: |
| Tuned | 35 | 83 | 28 | 2 |
| Without the network | 35 | 83 | 9 | 0 |
| Twice the pool's weight | 35 | 74 | 2 | 0 |
| Tuned, and every user has full influence | 0 | 1 | 0 | 3 |

So for a new item, any history in the version now gives full influence in the pool and the item queues. An account that no build has read
still weighs 1/64, and trending counts are unchanged. The wait for a build is the real barrier: a script can send 16 events as easily as one.

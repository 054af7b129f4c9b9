# Event weights, decay and influence in edges

## Problem
In release 0.4.0, a co-purchase counted like a co-click, and `half_life` decayed only an item's mean recency: an association
that was 89 half-lives old outranked today's. The bot filter summed weights over a lifetime, so it dropped buyers and weekly
customers. And one new account with two clicks could become the first neighbor of an item with 340 engagers.

Cells are recall@20 / recall@200 in percent, from one run with fixed `[ranking]` values and at most 15,000 queries.

## Event weights
`s` is an event's weight relative to the heaviest type. Each of a term's two items contributes the factor. On Tmall:

| Factor | A co-purchase, in co-clicks | All test items | Liked or purchased ones |
| --- | --: | --- | --- |
| 1 | 1 | 15.41 / 40.23 | 18.63 / 41.28 |
| `s^0.5` | 4 | 14.73 / 37.36 | |
| `s^0.25` | 2 | 15.30 / 39.56 | |
| `s / (s + 1/2)` | 4 | | 18.28 / 39.27 |
| `s / (s + 1/8)` | 1.8 | 15.36 / 39.72 | 18.76 / 41.10 |
| `s / (s + 1/16)` (chosen) | 1.4 | 15.42 / 40.03 | 18.73 / 41.27 |

We expected proportional weights to help at least for purchases. They don't, probably because they leave a list to a few
users. A small power would make an impression of weight 0.001 count a fifth of a click. The saturating factor stays
proportional there.

Proportional weights in the popular and cluster lists lowered U2U2I's recall@200 from 17.4 to 15.3, and a square root to
16.7. We chose `log(1 + 4s)`, as in U-I edges: 16.4 in a tuned build with all queries, against 17.1 in 0.4.0.

## Decay
Exponents of the source entry's decay, the target entry's, and the target item's mean decay. Globo (its first 1M events) and KuaiRand are split by time.

| Exponents | DeskDrop, 48 days | Globo, 1 hour | KuaiRand, 6 days |
| --- | --- | --- | --- |
| 0, 0, 1 (the fault) | 31.8 / 68.3 | 55.7 / 89.4 | 15.9 / 53.8 |
| 0, 1, 0 | 31.2 / 67.9 | 56.3 / 89.3 | 15.5 / 52.2 |
| 0, 0.5, 0.5 (chosen) | 32.0 / 67.9 | 55.8 / 89.3 | 15.7 / 53.1 |
| 0.5, 0.5, 0.5 | 31.1 / 68.0 | 54.9 / 89.1 | 15.5 / 52.4 |

The obvious fix, 1, 0, 1, lowered Globo's recall@20 at 6 hours from 46.8 to 44.0. U2U2I alone prefers 0, 1, 0 on Globo (32.0
against 27.7), where U-I edges lose the mean decay too. We didn't try that change separately.

## Bots
The limits are now rates per day, and influence falls gradually to 0 at three times a limit. Repetition no longer raises a
pair's weight in other users' candidates, so fraud below the limit gains nothing from it. A bot can lower its average rate with one
old event. It then counts like any user of its degree.

## New accounts
`user_exponent` gives the shortest history the most weight per pair. `(degree / required)^3` reverses that below `required`.
U2I2I alone:

| `required` | Gowalla | TikTok | DeskDrop |
| --- | --- | --- | --- |
| 1 | 18.10 / 48.03 | 9.87 / 30.08 | 28.4 / 65.0 |
| A third of the mean degree, at most 16 | 18.03 / 48.02 | 9.58 / 29.17 | 25.7 / 62.8 |
| Half of it | 17.49 / 47.37 | 9.48 / 24.63 | |

So `required` is also at most a sixteenth of the source item's degree. That costs DeskDrop 0.6% of the fused recall@20
(mean of 8 runs). Ten accounts now reach rank 14 at best on Tmall. On Gowalla they reached 22 in one build and 48 in two others.

## The fixed splits
With tuning, against 0.4.0. Prefixing the user IDs changes the validation sample, and shows the noise of tuning.

| Dataset | 0.4.0 | Now | Mean of 8 prefixes, 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| Gowalla | 18.70 / 48.67 | 18.74 / 48.36 | | |
| Tmall | 15.46 / 40.25 | 15.43 / 40.05 | | |
| DeskDrop | 31.75 / 68.25 | 30.89 / 67.56 | 31.21 / 67.82 | 30.75 / 67.66 |
| TikTok | 10.03 / 32.04 | 9.98 / 31.88 | 9.40 / 31.55 | 9.89 / 31.85 |
| MovieLens | 14.76 / 48.88 | 14.52 / 48.87 | 14.80 / 48.56 | 14.72 / 48.89 |

The target of at most 1% is missed at recall@20 on DeskDrop and MovieLens, and in the mean only on DeskDrop: 1.5%, with a
standard error of 0.7%. With fixed values there, decay costs 0.7%, new accounts 0.6% and event weights in edges 0.3%.

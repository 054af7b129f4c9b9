# Ranking formulas and self-tuning

**Problem.** One fixed configuration trailed the best tuned baseline by up to 21%. Cells are recall@20 / recall@200 in
percent. The bars are movielens 12.31 / 49.2, deskdrop 12.11 / 41.4, tiktok 10.60 / 31.0, tmall 14.01 / 39.1 and
gowalla 18.65 / 48.6.

This is the search on held-out items. [replay-tuning.md](replay-tuning.md) adds the live sources and large logs.

**Caveat.** A build tunes on its own log only. But the formula family, the grids, the defaults and the objective were
chosen while looking at these five test splits, so figures on them are somewhat optimistic. No other real dataset was
at hand.

## Which parameters matter

A dense prototype ran a coordinate search on the test splits, without the cluster source. Each row is one change, at
the point that the search had reached.

| Change | Its own gain | Kept |
| --- | --- | --- |
| Half-life of 30 days | deskdrop 15.8 / 47.8 to 24.5 / 65.1; movielens falls to 3.1 / 19.1 | tuned, relative to the log's time span |
| Targets engaged with before the source weigh 0.2 | movielens 12.3 / 47.6 to 14.6 / 48.4; deskdrop 27.9 / 65.3 to 28.8 / 67.4 | tuned |
| Divide by (distance in the history)^0.25 | movielens 13.9 / 45.5 to 14.7 / 47.5, but nothing before the previous change | tuned |
| Plain PageRank scores instead of scaling by `d_source^-0.75` | tmall 12.4 / 36.9 to 16.0 / 41.3 (with the next change); movielens 14.2 / 47.5 to 15.2 / 48.9; gowalla and tiktok lose up to 2% of recall@20 | always; removed a parameter and a file |
| Square the I-I weights | tmall 12.1 / 36.6 to 16.0 / 41.3; the others prefer 0.75 to 1 at that point | tuned |
| User degree exponent | tiktok 0.5: 9.5 / 24.6, 1.5: 10.3 / 32.5; movielens and tmall prefer 0.5 | tuned |
| Entries per request, 1,024 / 2,048 / 4,096 / 8,192 | gowalla recall@200 45.9 / 48.0 / 48.8 / 48.9; deskdrop and tiktok don't care | tuned, with a cost of 0.3% per doubling |
| Restart probability 0.15 to 0.9 | within 1%, except tiktok and tmall (3 to 5%, in opposite directions) | fixed at 0.5 |
| 8 hops at restart 0.15 | tiktok 10.14 to 10.51 | no: six more exchange rounds, for one dataset |
| Cluster lists from the members' PageRank lists | gowalla U2U2I 13.8 / 38.6 to 11.8 / 36.2 | no |
| Square root of the popular list | within noise, or worse | no |

## The search

A trial builds the I-I graph of the sample with the production kernels, encodes serving files and ranks the validation
users with the serving engine. Each round scores the neighboring grid values of every parameter in parallel, and moves
all improving parameters at once. [tuning-speed.md](tuning-speed.md) has the search's cost and its variants.

- **Objective.** Equal weights on log recall@20 and @200 followed noise on movielens (610 users): it chose 8 seeds and
  gave 16.0 / 47.1. Weights of 0.2, 0.2 and 0.6 on @20, @50 and @200 gave 14.5 / 49.6.
- **Validation is not test.** On gowalla, validation prefers user exponent 0.25 with squared weights (22.8 against
  22.6), and the test split disagrees (18.3 against 18.7). Validation recall is far above test recall, so the published
  split is not random, and a log without timestamps can't show that. The grid now ends at 0.5.
- **PageRank in trials** was a third of a trial's 3.2 CPU-s on gowalla. Without it tiktok got 9.67 instead of 10.02
  (the defaults changed in the same step), so sparse samples, where it is cheap, keep it.
- **Large logs.** A sample of users thins out every item's engagers, and tuning on it would choose popularity. Tuning
  is skipped if the sample's median item degree is below 16, so a large sparse log gets the defaults. A sample that
  keeps whole neighborhoods would fix that; it was not built.

## The gap on tiktok

Recall@20 is 9.95 to 10.10 over five build seeds, against 10.60 for the best ALS of a grid on the test split. With 6,130 test
events, either figure has a standard error of 0.4. We moved seven parameters, one at a time and on the test split, to 16 other
values. The best was 10.21 (`popular_weight` 0.15); restart probabilities of 0.1 and 0.25 gave 10.03 and 10.05. So a better
search is unlikely to close the gap, and nothing was changed.

## Bots

Dividing by the user's degree dilutes a crawler, but not a few accounts that click on 25 items thousands of times.
Users far above the 95th percentile of degree or of repetitions are left out of edges and popularity. Percentiles
alone made the graph depend on the partition count, so absolute minimums apply too; on ordinary data those decide.

## Exposure of popular items

The top 1% of items took 21% of the candidates on gowalla (13% of the engagements) and 12% on tmall (7%).

| Option | gowalla | tmall |
| --- | --- | --- |
| No limit | 18.8 / 49.4, share 0.172 | 15.6 / 40.6, share 0.117 |
| A penalty in the search's objective | share 0.152; it only moved the search to worse values | share 0.117 |
| A higher popularity exponent | 17.9 / 47.8, share 0.136 | 14.8 / 39.2, share 0.064 |
| Per response, at most the engagements' share | 18.8 / 48.2, share 0.104 | 15.4 / 40.5, share 0.072 |
| **The mildest per-response limit that holds on average** | 18.7 / 48.7, share 0.125 | 15.4 / 40.4, share 0.068 |

A limit demotes only the lowest-ranked popular items, so recall@20 stays. On tiktok it would cost 16% of the
validation score, and is not applied. On movielens it cost 1% of recall@200, which 610 users can't measure, so the
allowed cost shrinks with the sample. Also ignoring small gains of the search on small samples was a mistake: the
search stopped early, and movielens fell to 14.6 / 46.4. Its recall@200 moved between 46.4 and 49.6 over these variants.

## Cost

Tuning first took 55 to 100 CPU-s for 1M events, and 2 CPU-s for a log whose sample is too sparse (5M nodes). So the
controller reuses a result for a day while the log's size stays within a tenth. [tuning-speed.md](tuning-speed.md)
records how the first build of a log became faster.

## The replay target

With steady synthetic traffic (60,000 nodes, seed 11), cosine item-kNN has a recall@200 of 0.454. An oracle that ranks
30,000 draws from the generator's own distribution for the user has 0.522, which is 1.15 times as much. So 1.2 times
item-kNN is about the ceiling unless the traffic has new items. Our fused 0.457 is also below U2I2I alone on whole lists
(0.475): the entry budget and the trending list cost recall when nothing is new.

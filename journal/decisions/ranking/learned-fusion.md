# Learned fusion

**Problem.** A weighted sum can't use an item's counts and age, or trust the newest seed more within a session. With
tuned weights it reached 90 to 100% of the recall@20 of a tuned blend of baselines. [replay-tuning.md](replay-tuning.md)
has the logs and the protocol.

## Design

The sum selects exactly 256 candidates, whatever the requested count, so a response stays a prefix of longer ones.
A linear model and 16 hidden units add to the logarithm of each sum. An untrained network thus keeps the order, and
weight decay pulls toward it. The kernel writes the features, and training reads them from the kernel's memory, so its
cheap piecewise-linear logarithm causes no skew.

The per-source sums need no second accumulation: a candidate's first entry and the list of repeats give all sources but the
first, which gets the remainder. The first seed's list is staged first, so its feature is free.

## Recall against CPU

CPU is `python -m benchmarks.engine --nodes 3000000 --shards 1 --ranking ...` in batches of 8, one run on a busy machine.
Recall@20 is the geometric mean over five logs, in percent of the blend's, from the table in journal/decisions/ranking/replay-tuning.md.

| | µs per response | Recall@20 |
| --- | --: | --: |
| No item queues, default trending | 10.3 | 63 |
| Tuned trending and seed decay | not timed; a weight of 3 added 0.2 to the last row | 95 |
| Item queues | 10.9 | 95 |
| Network | 17.8 | 103, and 105 after the later fixes |

The network's 7 µs buy 3 to 19% of recall@20 by log, and 0 to 5% of recall@200. It is served if it gains 0.5% of the weighted log
recall on the last quarter of the replay. Tuning also [chooses how many candidates it rescores](../../measurements/requests/engine-misses.md#trades-of-recall-against-cost). A deployment that only needs recall@200 can set `learn_fusion = false`.

## Failures

- **It hid sudden trends.** On kuairand, an item that 100 established users had just engaged with was in no response,
  and on grocery not in a new user's. The replays held no such burst, so the network extrapolated. A score is now at least
  a third of the candidate's share of the sums. The item is then in all sampled responses, at ranks 5 and 2 for a new user.
  That costs up to 0.2 points of recall@200. A floor of one half cost up to 0.5.
- **It demoted new items.** On synthetic traffic whose trends start after the build, recall@20 was 17.2 against 23.1 for the
  sum, and for the new items 6 against 37. The replay's only new items were singletons that nobody else engaged with. If under
  5% of a replay's targets are new, a new item with eight users now keeps its whole share of the sums. The benchmark's scenario went from
  16.6 to 22.5. A threshold of three users gave 23.6, and didn't change the real logs, but did worse in the [closed loop](feedback-loop.md).
- **The traffic threshold was too high.** After the import of an old log all counts are zero, which the network never saw,
  so it is off without recent traffic. A threshold of 250 events in 4 days also turned it off in deskdrop's quiet
  periods: recall@20 was 80.7, and is 82.3 with 25 events.
- **A network for logs without timestamps,** trained on held-out items, gained nothing: gowalla 18.3 / 47.2 to 18.0 / 47.3, and
  tiktok 10.0 / 31.8 to 8.2 / 30.9, with or without the item's degree. They keep the sum.
- **More capacity or training** changed recall@20 by about 1% or less, except for noise on grocery: 32 hidden units, 20 instead
  of 8 epochs, five times the weight decay, the next item or the next 12 as labels, and an ensemble of three.

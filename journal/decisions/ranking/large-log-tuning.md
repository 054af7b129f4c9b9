# Tuning a large log

**Problem.** A cluster with 50M nodes kept the default ranking. Tuning stopped if its sample of 3M events had a median item degree below 4.
We had estimated 6 to 8 for that log, but a random 1/267 of its users has a median degree of 1.

Cells are next-item recall@20 / recall@200 in percent, with a large graph's budgets, one build and up to 10,000 queries; one run each.

## A sample of users

| Tuned on | globo (1/16) | kuairand (1/8) | rees46 (1/8) | grocery (1/8) | Synthetic, 500,000 nodes (1/32) |
| --- | --: | --: | --: | --: | --: |
| Nothing | 47.5 / 77.0 | 14.6 / 50.4 | 48.6 / 73.2 | 1.96 / 6.3 | |
| The sample, with the graph's parameters | 67.5 / 89.4 | 16.6 / 55.3 | 49.9 / 72.6 | 2.61 / 11.1 | 16.8 / 33.1 |
| The sample, replay only | 67.1 / 89.3 | 17.0 / 54.1 | 50.5 / 73.3 | 2.68 / 11.1 | 16.6 / 32.0 |
| The same with half the trending weight | 67.4 / 89.5 | 17.4 / 54.5 | 50.6 / 73.6 | 2.76 / 11.1 | 16.6 / 33.2 |
| **An untuned earlier version** | 68.4 / 89.9 | 19.3 / 55.7 | 51.6 / 73.7 | 2.87 / 11.4 | 17.9 / 34.2 |
| The whole log | 68.5 / 90.0 | 18.9 / 57.1 | 51.7 / 72.9 | 3.00 / 11.8 | 18.8 / 37.0 |

Sampling harms the graph more than the trending list, so the fitted trending weight is multiplied by the fourth root of the users' share.

A network from the sample of degree 1 was served on 1M nodes, whose topics have the same size as at 50M. Untuned, that graph has 14.8 / 32.1.
With item counts multiplied by the users' share of 1/267, the network had 10.6 / 31.4. With 1/30 it had 16.4 / 32.5, and with 1, 16.3 / 32.5.
Every item of a sample has a user in it, so a rare item's count shrinks far less than the share. The factor is now the share to the power of the
fraction of engagements whose item has a second user. With that, the threshold is gone.

## The served version

The served version and the events after its cut are a replay of the real graph, with the real counts and no leak. One pass over the aggregates
selects all users' events next to the cut, and one worker opens the version as a single shard. The graph's parameters stay, so the network is fitted to those that are served.
The manifest records each tuning, which replaces the controller's cache.

We designed but didn't build these, which would give a first build the same quality:

| Design | Why not |
| --- | --- |
| Leave the newest events out of the served edges, and predict them | The served graph lacks exactly the newest trends |
| Join again for the queries' seeds, without their users | Codes, cluster lists, counts and PageRank's second hop still leak the targets |
| Sample whole clusters of users | Trending within a few communities looks personalized, and would get too much weight |

**Limits.** A version must fit on one worker's disk. At 463,000 events/s, 2M events are 4 s of traffic, too few to show an aging version's need
for the live sources. A sparse log keeps the default graph parameters: twice the entry budget and seeds would gain 1.5% of recall@200 on kuairand,
and 2.8% on the synthetic log. The events after a cut follow our own responses, and we haven't run this method in the [closed loop](feedback-loop.md).

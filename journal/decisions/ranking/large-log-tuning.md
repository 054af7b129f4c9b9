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
selects all users' events next to the cut, and one worker replays them on an [excerpt](#an-excerpt-of-the-version). The graph's parameters stay, so the network is fitted to those that are served.
The manifest records each tuning, which replaces the controller's cache.

We designed but didn't build these, which would give a first build the same quality:

| Design | Why not |
| --- | --- |
| Leave the newest events out of the served edges, and predict them | The served graph lacks exactly the newest trends |
| Join again for the queries' seeds, without their users | Codes, cluster lists, counts and PageRank's second hop still leak the targets |
| Sample whole clusters of users | Trending within a few communities looks personalized, and would get too much weight |

**Limits.** At 463,000 events/s, 2M events are 4 s of traffic, too few to show an aging version's need
for the live sources. A sparse log keeps the default graph parameters: twice the entry budget and seeds would gain 1.5% of recall@200 on kuairand,
and 2.8% on the synthetic log. The events after a cut follow our own responses, and we haven't run this method in the [closed loop](feedback-loop.md).

## An excerpt of the version

**Problem.** That worker downloaded the whole version. At 150M nodes those were 60 GB for a disk of 23 GiB, so every later tuning was skipped.

A replay reads little of it. The excerpt is a version of one shard, and constants bound each of its tables:

| Table | What stays | Bound |
| --- | --- | --- |
| Users, with their whole histories | Those of the replayed events | 3M |
| Item lists | Those of the seeds of a share of the users, who alone have queries | The seeds of 40,000 events' users |
| Items | The events' items, those seeds, the popular and trending items, and placeholders | 3M, the seeds, and 3 to 5M |
| Cluster lists | All | 250,000 |

Any other item can't be a target, a seed or a trend. It only competes for a rank, so it takes the index of one of 2M placeholders. Without that, the lists
and histories would name tens of millions of items. A graph of up to 2M items keeps them all, and a test finds its replay equal to the whole version's, score by score.

Four stages cut it, with a task for each file, beside the build. A task keeps no copy of the file that it reads. Together they move the version once, and its item IDs twice.
The pass over the aggregates also runs beside the build now, unless the graph's parameters depend on it: after a day, or a change of a tenth in size.

The generated graph of 3M nodes, with 30,000 popular and trending items, and 300,000 later events. Recall is that of 20,000 queries of other events on the whole version. One run:

| Fitted on | Items | Files, MB | Trending weight | Recall@20 / @200, % |
| --- | --: | --: | --: | --: |
| The first build's sample | | | 0.051 | 9.25 / 23.2 |
| The whole version, all users' queries, as before | 2,070,000 | 701 | 0.087 | 11.1 / 24.5 |
| The whole version, the share's queries | 2,070,000 | 701 | 0.086 | 11.7 / 24.5 |
| **The excerpt** | 2,070,000 | 253 | 0.086 | 11.7 / 24.5 |
| The excerpt with 65,536 placeholders, 1/32 of the items | 499,000 | 233 | 0.086 | 11.6 / 24.5 |

The cut took 37 to 49 CPU-seconds on a busy machine, and the replay 13. The window had 18% of this graph's users, so the excerpt is not yet much smaller than the version.

| Rejected | Why |
| --- | --- |
| Download only one shard | The items alone are 15 GB, and the other users' events would lack their clusters and histories |
| Keep the item indexes, and omit only rows | The ID table and the lists' blocks still grow with the catalog |
| Replay on a server, which has the items | Its memory is divided at the start, and its cores serve requests |
| Use the whole version where it fits | With two paths, only the largest clusters would run the excerpt |

The quality gate needed no change. It scans about 100,000 users, one partition at a time, and fetches the rows of 2,000.

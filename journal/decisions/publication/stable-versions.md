# Stable codes between versions

## Problem

Each build trained from random rows on a new edge sample, so a user without new events got another cluster and other U2U2I candidates.
`python -m benchmarks.encoder stability LOG` adds the log's next 1% of events, rebuilds with the same tuning, and compares the top 20 of up to 2,000
idle users at the switch. Our first version of it gave the old graph no live events, and so mostly measured the change of trends: 25% overlap on news.

## Options

Overlap of U2U2I's top 20 in percent, one run each:

| Option | deskdrop | globo | grocery | kuairand | rees46 |
| --- | --- | --- | --- | --- | --- |
| Release 0.4.0's encoder | 47 | 48 | 61 | 28 | 33 |
| Rows start from hashes of IDs, with [propagation](../build/encoder-scale.md); no state | 45 | 52 | 62 | 28 | 41 |
| Keep each row within 0.7 of the trained one, and codebooks within 5% | 52 | 71 | 77 | 35 | 86 |
| Move the whole table by the smallest adequate share; codebooks within 5% | 61 | 84 | 86 | 67 | 87 |
| **The same with codebooks within 10%** | 72 | 86 | 87 | 73 | 89 |
| Upper bound: keep all rows and codebooks | 84 | 87 | 92 | 74 | 95 |

We hoped that equal starting rows would suffice. They don't: the median distance between a row's two trainings is 0.84 of its norm on deskdrop and
0.72 on kuairand. That also defeats a threshold per row. Equal starting rows do put all tables into related coordinates, so a new item's trained row can
stand beside old rows.

We did not try to continue training from the old models. Their quality would depend on the whole chain of versions, with nothing to compare it with, and
a rebuild of the same events would change the output, which the worker fault tests compare. Instead each build trains anew, and keeps old models only if they are
nearly as good. Lost files then cost one unstable version.

| Mean of 10 rebuilds with 5% more events each | deskdrop | rees46 |
| --- | --- | --- |
| U2U2I's hit rate on the next events, from scratch / from the previous version | 0.119 / 0.120 | 0.104 / 0.105 |
| U2U2I's overlap | 38% / 60% | 38% / 80% |
| The default response's overlap | 79% / 79% | 84% / 91% |

## Default responses

| Overlap after 1% more events, with equal tuning | deskdrop | globo | grocery | kuairand | rees46 |
| --- | --- | --- | --- | --- | --- |
| Before | 86.2 | 85.7 | 90.8 | 65.1 | 86.5 |
| After | 86.5 | 85.8 | 90.8 | 80.8 | 94.9 |

With frozen models kuairand reaches 81.1%, so the rest comes from the graph's lists. A build that tunes again changes responses further; that was not measured.

## Custom encoders

- **IDs** of all neighbors would be 40 remote reads per node, so they are read on demand. `NodeFeatures` remains a tuple of five, which programs may unpack.
- **One fit.** A single task was duplicated after 5 s, or after three missed heartbeats, which native code that holds the GIL can cause. A custom `fit` now
  waits for the attempt to end. A paused worker therefore delays such a build by the scheduler's timeout of 30 s.
- **Forks.** `multiprocessing.Pool` ends its children with SIGTERM. A child inherits the event loop's wakeup descriptor, so the worker took that signal as its own
  and exited. A fork handler resets the descriptor.

## Identical users

Clusters have no hard capacity. 150,000 users with equal histories land in 11 clusters, eight of them with about 18,600 users. With 80,000 of them active at once, every one is
drawn within 60 s. With all active, 24,604 are not, and exactly their 8 clusters answer `pool_degraded`. `tests/model/test_code_quality.py` checks that.

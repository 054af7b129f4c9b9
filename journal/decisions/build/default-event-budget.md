# The default event budget

## Problem

The default was whatever the cores, disks and memory could carry. For 3.1M users and 14 days on 64 threads, that is all 2.24B
events, or 722 per user. The planner gave that build 283 s, against a target of 180, and 33 GiB of disk per worker. Adding
workers also raised the budget, so it neither shortened builds nor lowered a worker's writes.

## Options

| Option | Result |
| --- | --- |
| Fewer events per thread | 180 s needs about 17M. The reference load's 144B would then need 265 workers. |
| At most 160 per user | 481M events, served in 122 s ([history-on-machines.md](../../measurements/build/history-on-machines.md)), with a third of the planned writes |
| **That, but at least three times the last day's events** | The same here and at the reference load. Without this term, the planner showed that 1,000 events per user and day leave no room for any older event. |

The users are those of the previous graph. All rows since are added, so that a first import is never cut by its own absence.

## The cost

Recall@200 as served, relative to all events, from `benchmarks.history_recall`:

| Log | Events per user | Half of the pairs | A quarter |
| --- | --: | --: | --: |
| grocery | 595 | 96% | 92% |
| kuairand | 25 | 93% | 80% |
| rees46 | 2 | 92% | 81% |

Only grocery exceeds 160, and a quarter of it is near that limit. It loses 2% of its recall, and 6% more because evicted items can be
recommended again. None of these logs reaches the minimum budget of 100M, below which nothing is evicted.

# The workers' disk writes

Superseded in part by [one copy of intermediate files](single-copies.md).

## Problem

At the reference load a build writes 29 TB, and the planner's layouts wrote 18 to 61 TB per worker and day.

One copy of each file, in bytes per event, for 500,000 nodes and 24M events with a large graph's list lengths:

| Files | Bytes | Lifetime |
| --- | --: | --- |
| Export files | 26 | Two versions |
| Item reports and their replies | 18 | Two stages |
| Engagements | 11 | Two stages |
| Serving files | 11 | Two versions |
| Operands and references of the three products | 12 | Two to four stages |
| Histories | 8 | The build |
| Aggregates | 7 | Until the next build |
| Others | 10 | |

No file dominates, and nearly all have two copies.

## Options

| Option | Gain | Decision |
| --- | --- | --- |
| A refresh interval of 2 hours | 50%. The planner needs no more servers for the longer live state. | The planner chooses it if that saves machines. |
| More workers | In proportion, now that they [don't raise the budget](default-event-budget.md) | The planner limits a worker to 10 TB a day. |
| Delayed writeback in Linux, up to 60% of the memory | Of 7.6 GB per worker and build, 1.4 GB reached the disk within a minute, against 6.6 GB. In a second build, 0.0 against 6.2 GB by its end. The kept files, about 40%, follow later. | Documented |
| The same with 1.1 GB, which is the reference load's free memory per event | **None:** 6.9 GB. We had expected a third. | |
| Rounded floats and shorter hashes in the shuffles | Estimated: 2 to 3% each, 10% in all | Not built. Rounded partial sums make weights depend on the partition count. |
| One copy of intermediate files, and recomputation of a lost worker's tasks | Estimated: 26% | Not built. Every stage's inputs must stay until the end, and a slow worker's files have no other source. |

The writeback rows are from [the run on separate machines](../../measurements/build/history-on-machines.md), with four workers for each setting and eight with the defaults.

The planner's defaults went from 84 machines and 30 TB to 98 and 9.5 TB for 90 days, and from 40 and 61 TB to 53 and 9.6 TB for 24 hours.
**The bytes per event of a build are unchanged.**

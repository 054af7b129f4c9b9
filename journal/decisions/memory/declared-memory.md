# Declared memory

**Problem.** Servers [sampled their free memory](server-memory.md), and then refused versions, interrupted loads, dropped events or unloaded replicas.
The builds only guessed what would fit. At 150M nodes all 48 servers refused the second version with default settings: they held 4.1 GB of private memory,
for which the guess allowed 1 GiB and 5% of the machine. Under a limit of 1.5 GiB, the rules had needed over 20 fixes, and still left weakened-1 and memory6-4.

**Choice.** A server divides its limit once, and builds fit the result. [The manual](../../../docs/memory.md) has the rules.
Available memory is no longer read anywhere. The samples, reservations, margins, refusals, interrupted loads, emptied versions and servers' requests for replays are gone.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| Which versions fit together? | Each takes half of the memory, or all of it | Any two whose sum fits: a live state's limit would then depend on the next version. |
| Where do the live tables count? | In the version. Their size follows from the graph: 160 MiB from 32,000 items on, and 38 bytes per item | In the live memory: a server of 1.5 GiB has only 96 MiB of that per version. |
| What limits the live state? | Its allocated pages and its activity log, against what the version leaves of its half | A fixed share per arena. A small graph would leave its graph memory unused, while a catalog overflows its arena. |
| When are the processes measured? | At the start, plus a constant for the kernels. A version may exceed its half by 5%, because the measurement varies | After the kernels are loaded: the first build would wait minutes for their compilation. |
| How do nodes share a host? | `up` and `init` write a share into `serving.memory`, and the status reports an excess | Counting the host's members: at the start, not all have registered. |
| How does the event budget follow? | From the previous graph's measured bytes. A build that is still too large is repeated | 14 bytes per event, as before. The true figure ranges from 4 to over 300, with the events per user and the length of IDs. |
| What if the last day doesn't fit? | The version takes the whole memory, and is [swapped in](../publication/swap-by-halves.md) | Evicting its events would break promise 1. |

## Runs

`python -m tests.faults.growth_run`, on a machine with a load average of 35 to 70 on 32 cores. Memory is the cgroup's anonymous and shared pages, sampled every 10 ms.

| Limit, MiB | Code | Result |
| --: | --- | --- |
| 1,536 | Before pruned lists | **Stopped** after one version. Its build was repeated six times, because unreplicated lists counted as files that fewer events would shrink. A second repeat now at least halves the budget. |
| 1,536 | Pruned lists | **Stopped** after seven versions. No kill and no refusal, but a server reached 1,529 MiB, and publications slowed from 5 to 23 s. |
| 2,048 | With the two fixes below | **Passed:** the table below |
| 1,536 | The same, with 4 replicas and faults | **Passed.** Versions grew from 395 to 593 of 659 MiB, and the peak was 1,262 MiB. Swaps took 7 to 25 s until the commit. None of 45,715 requests of the Python client and 42,056 plain ones failed. |
| 1,536 | The same, with 2 replicas and half of the nodes | **Passed.** Every version took its 329 MiB, and the peak was 1,220 MiB. Lists fell from 71 to 9% of their entries. From the eighth version on, events were evicted too, down to 63%. None of 59,657 responses failed, and none of the Python client's had the flag. |

**Wrong guess:** that the slack would cover the main process's buffers. It held 350 MiB between publications and 500 during one, where it had declared 202.
A mapping of 170 MiB was Arrow's own pool, which its IPC reader uses despite `set_memory_pool`. Servers now select the system allocator before they import Arrow,
and declare 128 MiB of buffers. We measured the two changes only together.

| Version | Events | List entries kept | Version, of 528 MiB | Fullest server, of 2,048 MiB | Publication, s |
| --: | --: | --: | --: | --: | --: |
| 1 | 4.0M | 100% | 391 | 789 | 6.0 |
| 2 | 8.0M | 100% | 427 | 1,303 | 1.7 |
| 3 | 12.1M | 100% | 463 | 1,477 | 3.2 |
| 4 | 16.1M | 100% | 496 | 1,591 | 2.8 |
| 5 | 20.1M | 100% | 525 | 1,683 | 5.6 |
| 6 | 24.2M | 86% | 528 | 1,700 | 8.5 |
| 7 | 28.2M | 69% | 528 | 1,714 | 6.5 |
| 8 | 32.3M | 53% | 527 | 1,724 | 9.1 |
| 9 | 36.3M | 41% | 528 | 1,723 | 10.0 |
| 10 | 40.4M | 31% | 528 | 1,724 | 7.5 |

The declaration without its slack is 1,843 MiB. No request failed. 467 of the Python client's 44,275 responses had `pool_degraded`, and we did not find out why.

`python -m tests.faults.memory_run` had passed only the last of [its runs](server-memory.md#a-run-under-a-memory-limit). Its servers now declare their limit, and its first run passed, shortened to 14 minutes.
They used at most 1,324 of 1,536 MiB. The flag ended with the first build, 33 s after the peak, and none of 762 later probes had it. The peak's graph is also smaller than it was, with short history rows.

## Oversized versions with default settings

Reading the rules for ways in which a version exceeds its half without `serving.resident_versions = 1` gave these cases. None was seen in a run.

| Case | Now |
| --- | --- |
| A build starts while the smallest server restarts, or after a full stop. Servers that have left didn't count, so the version had a larger limit, or none. | Those that the current version names still count. |
| A smaller server joins during the build, or the first servers do | The limit is read again after the build, which is repeated if it exceeds that by 5%. |
| A cluster shrinks from 4 replicas, and kept one resident version for good | It ends below 3 per shard. At 4, one server's maintenance would halve the versions. |
| One of two replicas stops while the other loads (memory6-4) | It [waits for the other](../publication/zones.md#lending-a-server). A crash at that time still gives 503s. |
| The last day alone exceeds a half | Still a swap, because those events may not be evicted. Its lists were pruned to nothing although it took both halves, and now get the rest of those. |
| The last day exceeds both halves | Still refused, for the same reason. |

## What remains

- The pool's overflow blocks grow with other shards' activities, which a full live state still applies. A deletion can touch 8 more bytes per item. Only the slack covers both.
- Lists get only a quarter of the files' memory before events are evicted. In the runs with 1,536 MiB that was 7 to 14% of their entries, which the status reports as a problem.

## Private memory at 150M nodes

On [separate machines](../../measurements/cluster/150m-nodes-on-changed-words.md), a main process had 1.0 to 1.4 GB of private memory, and an ingest process up to 1.9 GB.

| Process | Cause | Change |
| --- | --- | --- |
| Ingest | A failed commit's traceback kept its batches in a reference cycle, with two to three times their bytes. Large batches create too few objects to start a collection. | A refusal has no traceback. |
| Ingest | Each request process could pass it 512 MiB. | One limit for all unanswered writes |
| Main | By their layout, 0.45 GB were the shard's own tables, which the version's size already declares. | None |
| Main | The owners of the pool's overflow blocks had huge pages, so a few long queues could take 0.3 GB. | Only a table's dense part has them. |
| Main | The buffers of log reads grew with the limit, but their declaration didn't. | Both follow `core/buffer_sizes.py`. |

**Wrong guess:** that the bodies in progress explained the ingest process. At that server's rate, they were under 40 MB.
With a limit of 24,000 MiB on one machine, the main process peaked at 476 MiB with its tables while it replayed 20M events, and the ingest process at 232 MiB at 400,000 events/s.
Together they declare about 1,150 MiB without the tables. Request processes' buffers are limited, but not declared.

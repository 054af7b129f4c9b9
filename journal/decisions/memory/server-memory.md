# A server's memory for live events

**Replaced by [declared memory](declared-memory.md).** Commit 53f2f02 has the accounting that this entry describes.

**Problem.** The default replication budget reserved twice a shard's user files for live events. Servers of 19.6 GiB therefore stopped
replicating everything beyond about 950M events ([replicated-load.md](../../measurements/cluster/replicated-load.md)). Yet nothing held the events within that
reserve: `serving.live_memory` is 8 GiB on any machine, and an hour at 463,000 events/s takes about 5 GB in each of 8 shards.

| Option | Verdict |
| --- | --- |
| Reserve the ingest rate times `build.refresh_interval` | It gives up replication, and with it the latency target, to avoid a few builds |
| Keep the events in a file that the kernel can evict | Requests would wait for the disk |
| **Limit the events by the memory, and request a build at half of that limit** | Chosen. The reserve is at most a tenth of a version's memory |

Two versions are resident at a switch. The served one may use 70% of what their files and other live state leave, because the next one
holds only the events since its cut. The request is conditional in etcd, so all servers together cause one build. By the measured file
sizes, 8 shards of 19.6 GiB now replicate everything up to about 1.7B events, with builds that are then nearly continuous.
That figure is derived.

## The account

That limit counted only the events' arena, and [got servers killed](../../bugs/memory/replay-exceeds-memory.md). A version's account now has its image,
the allocated pages of its live state, and its activity log. Its event bytes are the part that a build frees: what events after the log cut
added, and activities before the pool window. Buffers and private arrays are covered by a check of the available memory before each chunk of the log.

| Condition | Effect |
| --- | --- |
| Event bytes at half of their limit | A build is requested |
| Event bytes at their limit | Events are dropped, with the flag |
| A load beside an older version would leave under 128 MiB | The load fails, and is retried |
| A chunk would leave under 64 MiB | Its events and upserts are dropped, with the flag, and [replayed later](../../bugs/live/brief-shortage-degrades-shards.md) |

## A run under a memory limit

`python -m tests.faults.memory_run` has 2 shards with 2 replicas, each in its own cgroup, and a build every minute. It sends up to 2,400 events and
2 deletions a second, and up to 2,000 reads a second to one server. Another is paused for a fifth of the run. Then one shard gets a peak of new users with 256-byte IDs.
The machine was shared, with a load of 35 to 75 on 32 cores. **Only the last run has passed.**

| Limit, MiB | Peak's users | Minutes | Result |
| --- | --- | --- | --- |
| 1,536 | 600,000 | 30 | **Failed:** two servers were killed while they retried a refused version. The margins and the immediate release came from this run |
| 2,048 | 800,000 | 21 of 30 | **Stopped.** No kill, with at most 1,928 MiB. The dropped events ended with the next version, after 26 s, and the flag after 58 s. But the peak's shard refused all later versions: it served one of 654 MiB, and `compute_version_memory` gives this size 460 |
| 2,048, with `live_memory` at 128 | 400,000 | 11 | No kill, with at most 1,464 MiB. The flag ended with the version that had read the peak, 93 s after it. 0 of 463 probes were degraded before the peak, and 0 of 507 after that version. **The check of growth failed:** one server's mean rose from 830 to 883 MiB in the last tenth |
| The same, at 369fe5f | 400,000 | 30 | **Failed.** No kill, with at most 1,787 MiB. The flag ended 79 s after the peak, but returned: 874 of 1,694 later probes were degraded, and 0 of 1,243 earlier ones. Two servers' means still rose by 6% in the last tenth |

The flag probably returned because that run's history window (300 s) is shorter than the pool window (900 s). The peak's users then leave the graph,
but are still replayed, and each needs a block again. [That is fixed](../../bugs/ranking/new-version-starts-full.md). An independent model-run review
(limits1) judged the smaller peak weaker than the first run's, because it no longer reaches the refusals during which servers were killed.
So the command has the first run's sizes again.

The third run was shorter than the pool window, within which the activity logs still grow, and its periods were about one version long.
Whether that explains the rise was not established.

Later runs had the first run's sizes, under a load of 20 to 150. Each adds the named change. Shorter ones were for diagnosis.

| Change | Minutes | Result |
| --- | --- | --- |
| Bounded blocks for read events | 22 of 30 | **Stopped.** No kill, but [no version loaded after the peak](../../bugs/memory/full-state-blocks-next-graph.md) |
| A version without events | 10 of 12 | **Failed.** The flag ended 157 s after the peak. Both replicas were then [killed](../../bugs/memory/refused-version-stays-mapped.md). A parallel run of 30 minutes was stopped before its peak |
| Repeated collection of a feed | 11 | **Failed** the check of growth. No kill, 102 s, and 0 of 441 later probes degraded |
| Parts of 4 MiB | 30 | **Failed:** 16 of 1,510 later probes were degraded, and 15 are allowed. No kill, no growth, 206 s. No later version loaded |
| An experiment: a collection after each refusal | 13 of 23 | **Failed.** The flag ended after 65 s. One server was killed in its second attempt at the next graph, and its replica dropped events |

[memory2-1](../../bugs/memory/refused-image-stays-mapped.md) and [memory2-2](../../bugs/memory/repeated-rebuilds.md) were fixed after these runs.
The next runs showed [the causes of the kills](../../bugs/memory/second-version-exceeds-memory.md). The two short ones had the peak after 20 s, and no pause.

| Code | Kernel cache | Minutes | Result |
| --- | --- | --- | --- |
| 907a393 | Cold | 9 | **Failed.** Three servers were killed. The peak was published after 206 s |
| 907a393 | Warm | 8 | No kill, 43 s, and 0 of 729 later probes degraded. **The last six graphs were refused** |
| 907a393 | Warm | 30 | No kill, with at most 1,446 MiB. **The flag lasted 1,059 s.** The command still exited with 0, so it now requires a recovery within 120 s, and a graph of the last tenth |
| The first five fixes | Cold | 4 of 30 | **Stopped** before the peak, to add the other two |
| All seven fixes | Cold | 30 | **Failed:** all 13 graphs after the peak's were refused. No kill, with at most 1,402 MiB. The flag ended after 61 s, with the second build, and no server logged it again |
| [One replica at a time](../../bugs/memory/large-graph-blocks-later-graphs.md) | Cold | 30 | **Passed.** No kill, with at most 1,368 MiB. The flag ended after 31 s, with the first build. 1 of 1,866 later probes was degraded |

We chose the limit of 120 s after the last failed run. It allows for one refused build.
The passing run had a06edfb's change before two corrections of forwarding at the moment of a switch, and was not repeated.

## The floor

Derived for 50M nodes and 950M events in 8 shards. **Nothing was shrunk.**

| Part of one version | Now | Floor without a loss of recall |
| --- | --- | --- |
| Item lists, about 4 GB | 32 bits per entry | About 27 if sorted by index, but requests read the heaviest prefix |
| The pool's first blocks, 0.4 GB | 12 bytes per entry | 8, without the owners that deletions and the limit per user need |
| Counters and item queues, 0.4 GB | Fixed | |
| Live events, 0.8 GB per 10 minutes | About 23 bytes each | About 12: a key, a time, a level and a fingerprint |

The largest gain would be shorter lists: their length grows with the square root of the degree, and so with the log. Its cost in recall was not measured.

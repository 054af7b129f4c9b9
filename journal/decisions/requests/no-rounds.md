# Requests without rounds

## Problem

In release 0.5.1, a graph whose lists didn't fit on a server was read in rounds: each batch sent one message to every shard, and waited for the
slowest. At 150M nodes on separate machines, the best run had a p99 of 101 ms, and one slow server raised it to 1,582 ms.
[Pruned lists](../memory/pruned-lists.md) put all lists on every server instead, at a cost in recall. This entry compares their speed.

## The comparison

`journal/experiments/rounds_or_pruning.py` serves 3M generated nodes in 8 shards of 2 replicas, with one request process each, on an otherwise idle
machine of 32 vCPUs. `serving.replicated_memory` is 96 MiB and tuning is off. That gave 53f2f02 18% of the lists' bytes as hot lists, and 71ad8693 8.5% of the
entries. Each case sends 50,000 requests/s for 8 s, open-loop, beside 1.85 events each. Ranges are of three alternating runs. No request failed or was flagged.
The generator checked every response's form and version, but this run compared no ranking with the reference.

| Clients | Design | p50, ms | p99, ms | Responses per CPU-second |
| --- | --- | --- | --- | --- |
| Routing | Rounds | 9.0 to 9.2 | 21.1 to 22.4 | 4,880 to 5,110 |
| | Pruned | 1.4 | **6.3 to 7.5** | 9,690 to 10,120 |
| Plain | Rounds | 65 to 71 | 125 to 140 | 2,920 to 3,020 |
| | Pruned | 6.9 to 7.1 | **14.8 to 15.7** | 5,390 to 5,900 |
| Routing; one server is stopped for 80 ms of every 100 | Rounds | 9.8 to 10.1 | 82 to 87 | 4,790 to 5,320 |
| | Pruned | 1.4 to 1.5 | **7.1 to 9.0** | 8,270 to 9,470 |

### Where the time goes, in CPU-µs per response

| Clients | Design | Request processes | Main processes | Other roles |
| --- | --- | --- | --- | --- |
| Routing | Rounds | 151 to 158 | 39 to 41 | 6.0 to 6.4 |
| | Pruned | 59 to 63 | 34 to 35 | 5.2 to 5.6 |
| Plain | Rounds | 288 to 295 | 38 to 42 | 6.4 to 6.8 |
| | Pruned | 131 to 143 | 33 to 36 | 5.4 to 6.6 |

The limit is [15.5 µs](../../measurements/requests/request-roofline.md) without ingest. Each process gets only 3,100 requests/s here, so batches are small,
and their fixed cost is most of the gap. Sixteen main processes each apply every event, which is a third of a routed response's cost.
A plain client's response still costs 1.7 to 1.8 times a routed one over all processes, because the forwarding hop runs in Python.

**What this doesn't isolate.** The pruned side also has short history rows, binary IDs and the rules for overload, and its shorter lists
are cheaper to read. With the slow server, each commit used its own load generator. Loopback has no network tail, which favors the rounds.

## Decision

The rounds are deleted. **6daa3029 is the last commit that serves by them,** and f8073ac7 still has their code. The deletion landed after the recall
conditions had been measured, and a few minutes before this comparison, which could only have used the older commit anyway.

| Deleted | Now |
| --- | --- |
| The engine's generator, and its pool of batches that waited for replies | Plain calls on one batch |
| Remote reads of item IDs, lists and degrees, by requests and by the live writer | Local kernels, so applying the log can't fail or wait for a peer |
| Placeholders for other shards' parts in every table | A table has only the local parts |
| An explanation's three rounds | One message to the user's shard, which explains from its own memory |
| The longer batch interval for graphs with rounds | Only a process that forwards many requests waits longer |

That removed 273 more source lines than it added, after the hot lists and the replication stage had gone. Four kinds of message remain, and no receiver
sends one in turn, so overload can't multiply them. tests/api/test_local_reads.py pauses one of two shards, with under a tenth of the entries, and counts no message.

**Cost.** Serving files of format version 2 have no degrees, and a deletion summed each item's users over all shards. A shard now counts only its own, so
on such a sharded graph a deletion can remove an item too early, with `pool_degraded`, until the build that the servers request.

**Rejected.** Keeping the generator for similar users, which alone need two steps: an object with three methods is enough, and the server and `LocalEngine`
each drive it in two lines.

# Journal

Why the system is built as it is, with the numbers, the failed options and the wrong guesses. An entry describes the code at its date, and
[the manual](../README.md#documentation) describes the current code.

| Directory | Content |
| --- | --- |
| [decisions/](decisions) | One entry per design decision: the problem, every option with its numbers, and the choice |
| [bugs/](bugs) | One entry per bug: symptom, cause, fix and cost. To find a report ID such as `known-2`, search for it. |
| [measurements/](measurements) | Benchmark runs, tables of where the time goes, fault campaigns and reviews |
| [experiments/](experiments) | Scripts and patches of options that were tried |

Each directory but the last is sorted by component. List a new decision below. When a decision is replaced, move its line to the last section,
and link its successor from its first paragraph.

## Current decisions

### Build

- [Personalized PageRank](decisions/build/build-pagerank.md)
- [Partitions, bytes and faults in a build](decisions/build/build-partitions.md)
- [Reading remote rows](decisions/build/build-row-reads.md)
- [Sampling before the joins](decisions/build/build-sampling.md)
- [The cost of many partitions](decisions/build/build-shuffles.md)
- [Cluster codes and U2U2I](decisions/build/codes.md)
- [Deadline control](decisions/build/deadline-control.md)
- [The default event budget](decisions/build/default-event-budget.md)
- [Event weights, decay and influence in edges](decisions/build/edge-weights.md)
- [An encoder that grows with the graph](decisions/build/encoder-scale.md)
- [Holding back a bad graph](decisions/build/quality-gate.md)
- [Stored aggregates and the event budget](decisions/build/stored-aggregates.md)
- [Slow, lost and full workers](decisions/build/worker-faults.md)
- [The cost of `merge` and `aggregate`](decisions/build/aggregate-merges.md)
- [The pruned product](decisions/build/pruned-product.md)
- [The build's kernels](decisions/build/build-kernels.md)
- [The workers' transfers](decisions/build/build-transfers.md)
- [The workers' disk writes](decisions/build/worker-writes.md)
- [Idle workers in a build of 150M nodes](decisions/build/stage-scheduling.md)
- [One copy of intermediate files](decisions/build/single-copies.md)
- [A worker's cache of operand rows](decisions/build/row-cache.md)
- [What a large build still waited for](decisions/build/large-build-costs.md)
- [Dispatch and recomputation at 290M nodes](decisions/build/dispatch-rate.md)

### Ranking

- [Tuning on our own traffic](decisions/ranking/feedback-loop.md)
- [Impressions and dislikes](decisions/ranking/impressions-and-dislikes.md)
- [Dislikes, carts, `repeat` and `fresh`](decisions/ranking/feedback-sources.md)
- [Filters](decisions/ranking/filters.md)
- [The cost of filters and limits that can't fill a response](decisions/ranking/filter-cost.md)
- [Item attributes in the log](decisions/ranking/item-attributes.md)
- [Tuning a large log](decisions/ranking/large-log-tuning.md)
- [Learned fusion](decisions/ranking/learned-fusion.md)
- [Tuning on a replay](decisions/ranking/replay-tuning.md)
- [Seed choice, and responses that are prefixes of each other](decisions/ranking/seeds-and-tiers.md)
- [Ranking formulas and self-tuning](decisions/ranking/self-tuning.md)
- [Similar items](decisions/ranking/similar-items.md)
- [Tuning within a 15-second build](decisions/ranking/tuning-speed.md)

### Live

- [The active pool and the live state](decisions/live/active-pool.md)
- [Shards exchange changed words](decisions/live/changed-words.md)
- [The origin of time decay](decisions/live/decay-origin.md)
- [A fixed ring of events, and writer threads](decisions/live/event-ring.md)
- [Item queues, and the influence of new accounts](decisions/live/item-queues.md)
- [Replicated lists and the broadcast of live state](decisions/live/live-broadcast.md)
- [Removing a deleted user from the live state](decisions/live/user-removal.md)

### Memory

- [Attribute columns from the build](decisions/memory/attribute-columns.md)
- [The capacity model](decisions/memory/capacity-model.md)
- [Pruned item lists on every server](decisions/memory/pruned-lists.md)
- [Converting the serving files of earlier releases](decisions/memory/converted-files.md)
- [IDs in binary cells](decisions/memory/id-cells.md)
- [Declared memory](decisions/memory/declared-memory.md)
- [Serving files and rounds](decisions/memory/serving-files.md)
- [Serving from a sealed copy](decisions/memory/shard-image.md)
- [Short history rows](decisions/memory/short-history-rows.md)
- [Shard reads in kernels, and what else release 0.3.0 made cheaper](decisions/memory/shard-read-kernels.md)

### Requests

- [Requests without rounds](decisions/requests/no-rounds.md)
- [One kernel from socket to socket](decisions/requests/direct-responses.md)
- [Forwarding in kernels](decisions/requests/forwarding.md)
- [What a server that can't read the log answers](decisions/requests/lagging-server.md)
- [Overload removes work](decisions/requests/overload.md)
- [Batching, shard reads and overload](decisions/requests/request-batching.md)
- [The request kernel](decisions/requests/request-kernel.md)
- [From the socket to the engine and back](decisions/requests/request-path.md)
- [The other ways to request recommendations](decisions/requests/request-styles.md)
- [One route table, and one budget for reads](decisions/requests/route-table.md)
- [Choosing a replica](decisions/requests/slow-replicas.md)
- [Typed kernel arguments](decisions/requests/typed-kernels.md)
- [The time to compile the kernels](decisions/requests/compile-time.md)

### Publication

- [Copying files during the download](decisions/publication/overlapped-load.md)
- [A server's downloads, and a disk for one version](decisions/publication/server-downloads.md)
- [Latency during a publication](decisions/publication/publication-latency.md)
- [The time of a rollback](decisions/publication/rollback.md)
- [The swap by halves](decisions/publication/swap-by-halves.md)
- [Zones, and the handover of a shard](decisions/publication/zones.md)
- [Stable codes between versions](decisions/publication/stable-versions.md)
- [The version switch](decisions/publication/version-switch.md)

### Log

- [Backups that restore, and restores that resume](decisions/log/backups.md)
- [A stalled write after a deletion](decisions/log/late-writes.md)
- [Hedged polls, and decoding ahead](decisions/log/hedged-tail.md)
- [Importing on workers](decisions/log/import-on-workers.md)
- [The log's archive](decisions/log/log-archive.md)
- [The CPU cost of commits and polls](decisions/log/log-commit-cost.md)
- [Keeping the log fresh during builds and failures](decisions/log/log-priority.md)
- [Log segments and compaction](decisions/log/log-segments-and-compaction.md)
- [The cost of a response at low rates](decisions/log/low-rates.md)
- [Retracting events](decisions/log/retractions.md)
- [Deleting users](decisions/log/user-deletion.md)
- [The order of writes](decisions/log/write-order.md)
- [The write path, from the body to the acknowledgement](decisions/log/ingest-process.md)

### Storage

- [Whose clock decides that an event is old](decisions/storage/cluster-clock.md)
- [Everything knows its cluster](decisions/storage/cluster-identity.md)
- [Moves and copies are declared, not detected](decisions/storage/declared-copies.md)
- [The etcd client and etcd's settings](decisions/storage/etcd-client-and-settings.md)
- [etcd's database in memory](decisions/storage/etcd-database.md)
- [Pages, checksums and versions of etcd](decisions/storage/etcd-values-and-versions.md)
- [An unmodified etcd](decisions/storage/stock-etcd.md)
- [Storage recovery: wait rather than guess](decisions/storage/storage-recovery.md)
- [Changing the storage set](decisions/storage/storage-set.md)

### Clients

- [Batch recommendations as tables](decisions/clients/batch-tables.md)
- [The binary response and the Go client](decisions/clients/binary-response.md)
- [The Python client](decisions/clients/client.md)
- [A distribution with only the client](decisions/clients/client-distribution.md)
- [Consuming Kafka](decisions/clients/kafka-consumer.md)
- [A retry loop that ran once](decisions/clients/retry-loops.md)

### Inputs

- [Event validation](decisions/inputs/event-validation.md)
- [Reading and importing events](decisions/inputs/import.md)
- [Reading exports as their tools write them](decisions/inputs/input-dialects.md)
- [Reading tables through their own libraries](decisions/inputs/table-formats.md)

### Operations

- [Running in containers](decisions/operations/containers.md)
- [Undocumented interfaces of dependencies](decisions/operations/dependencies.md)
- [Followers and their promotion](decisions/operations/followers.md)
- [Authenticating internal ports](decisions/operations/peer-authentication.md)
- [A status that tells the truth](decisions/operations/status.md)

## Replaced decisions

- [Where a request reads its lists](decisions/memory/read-placement.md)
- [Recovering an etcd member with an old disk](decisions/storage/old-disk-recovery.md)
- [A server's memory for live events](decisions/memory/server-memory.md)

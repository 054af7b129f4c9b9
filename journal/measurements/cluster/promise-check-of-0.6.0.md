# Promise check of pruned lists, swaps, overload and imports on workers

A tester who wrote none of these changes recorded clients on local clusters, and checked each history. No run lost or repeated an event, mixed versions,
went backward, or showed a hidden item or deleted user without the flag. The machine had 32 cores, and other work kept its load average between 16 and 90.

## Promises

| Promise | Check |
| --- | --- |
| An acknowledged event is saved once, also from an import on workers, and is published in time | `saved_events`, `offsets`, `publication` |
| A write ID is saved once, and writes keep their order | `write_ids` (new), `write_order` |
| A response has one version, and versions never go backward | `single_version`, `version_tags`, `groups`, `monotonic_versions`, `rollbacks` |
| An active user is a source, and a stale graph is flagged | `pool`, `broadcast`, `staleness` |
| Hides, attributes, deletions and retractions apply | `hidden_items`, `filters`, `deleted_users`, `deleted_ids`, `removals` |
| The Python client survives one faulty server, also a slow one, and in a swap with 4 replicas | `failover` |
| It is served without any storage node | `storage_outage` (new) |
| A swap keeps half of the servers ready, and fails no request, also with a new shard count | `swap_capacity` (new), `availability` |
| A lost shard affects only its users | `shard_isolation` |
| A flag or a refusal has a cause | `degradation`, `freshness`, `refusals` |

No earlier campaign could run a swap, because a small graph always fits twice. `--swaps` starts servers on which every version takes all graph memory,
and injects each fault in one of six phases. One script below runs swaps without that change.

## Campaigns

These are the options of `python -m tests.faults.campaign`, without `--optional-check`. None has `--max-stall-seconds`.

| Commit | Options | Seed | Faults | Operations | Failed cases |
| --- | --- | --- | --- | --- | --- |
| 30e41272 | Faults of servers and workers | 101 | 14 | 79,809 | 10 of `degradation` (1) |
| 30e41272 | `--config archive --imports --write-ids`; kills, pauses, partitions and slow nodes | 2 | 10 | 64,814 | 0 |
| 30e41272 | `--config pruned` with 300 kB; faults of servers | 3 | 8 | 49,099 | 19,088 (2) |
| 30e41272 | `--swaps --shards 1 --rollbacks` | 1 | 12 | 208,844 | 0 |
| 30e41272 | `--swaps --servers 8 --config archive --imports` | 4 | 10 | 129,375 | 31 of `degradation` (1) |
| 30e41272 | `--swaps --shards 1`; changes to 2 shards and back | 5 | 3 | 73,065 | 0, and `write_order` had no case |
| 30e41272 | `--swaps --shards 1`; all storage nodes killed or paused | 6 | 8 | 81,387 | 1 of `swap_capacity` (3) |
| 30e41272 | `--swaps`, with 2 replicas; faults of servers | 7 | 7 | 71,032 | 0 |
| 1963abed | `--overlap` | 11 | 50 | 105,221 | 0 |
| 1963abed | `--swaps --shards 1 --rollbacks` | 12 | 14 | 140,272 | 0 |
| 1963abed | `--swaps --servers 8 --config archive --imports --write-ids` | 13 | 10 | 111,894 | 44 of `degradation` (1) |
| 1963abed | `--config pruned --write-ids`; faults of servers; 100% to 20% of the entries | 3 | 8 | 50,478 | 0 |

No call of the Python client failed in a run with `--swaps`. With 2 replicas, its p99 beside a faulty server was 5.3 s, and with 4 at most 0.3 s.

1. **A flag without a fault (open, swaps-1).** Five episodes of 0.1 to 0.3 s each coincide with `rebuilding the live state, because replicas differ`.
   A server had changed its source, and the two replicas had applied different events. The mechanism is that of 0.5.1, but a swap changes
   sources in every publication. Four episodes were in the two runs with 8 servers, which had two each in about 75 s without faults. There was no control run on
   0.5.1 or on a quiet machine, so load may affect the rate. The log named the cause as `the activities of shards=[]`, which is fixed.
2. **Empty item lists.** The item IDs outgrew `serving.replicated_memory`, so builds published 4% and then none of the entries, as the manual says.
   The checks assumed complete lists, and took a batch without neighbors for an unsaved one. They now require no list to be complete below the 15% at
   which the status reports a problem, and the same history passes. Responses have no flag, and the quality gate doesn't hold such a graph.
3. **An error of the new check.** One round of probes spanned a commit, and found 1 of 4 servers ready. No request failed. The check now needs two
   consecutive rounds. The same history passes, and its mutation is still detected.

## Scripts

They are in [promise_check](../../experiments/promise_check), and use `coengage up`. None found a violation.

| Script | Commit | Run |
| --- | --- | --- |
| `upgrade.py` | 30e41272; 1963abed with sharded lists | A directory of 0.5.1, then 3 rollbacks and 2 builds between writes. 45,583 comparisons with a reference model each, on 16 shapes of IDs, histories of 3,000 events, attributes, hides and deletions. All 60,000 similar items stayed. |
| `overload.py` | 30e41272; 1963abed | Pipelined reads beside a slow or paused replica: 366,054 and 266,316 responses, of which 1,993 and 6,971 were shed. All 11,953 calls of the client succeeded. |
| `overload.py swap` | 30e41272 | 8 swaps of a version of 343 MB on 4 servers, with 2 kills, 2 pauses and 2 slow servers. All 21,203 calls of the client succeeded. Of 57,518 plain responses, 58 were 503, all after a kill. |
| `damage_and_write_ids.py` | 30e41272 | 887 and 641 writes without timestamps, in 10,403 attempts under 27 kills and pauses, were each saved once. Beside a damaged segment, servers started with the flag (events) or answered 503 (hides), and recovered with its copy. |
| `import_beside_writes.py` | 30e41272 | 6,000 and 45,000 files, beside 5 builds, deletions, 2 kills and 4 pauses of workers. Counts and checksums equal the model's. |
| `worker_faults.py` | 30e41272 | 4.8M events. 4 builds with a killed, paused or slow worker gave the same responses as 2 without. |

## Mutations

Of the 28 mutations, 11 were run, and each failed its check. Five are new: `ignored_write_id`, `swap_of_all_replicas`, `no_forwarding_during_swap`,
`no_version_without_etcd` and `refusal_without_other_shard`. The last one replaces `no_replication`, whose deletion had left `shard_isolation` without a mutation.
The others were `ignored_attribute_removal`, `ignored_directives`, `unreported_attribute_lag`, `ignored_hide`, `early_acknowledgement` and `lost_event`.

## Changed tests since 0.5.1

- The configuration "partial" was deleted without a replacement, so no campaign had pruned lists. "pruned" replaces it.
- `test_removals.py` accepts a flagged, empty response on a sharded graph of 0.4.0, and `conformance.py` accepts the refusal of doubtful time units. The changelog has both.
  The former's fixtures now write the converted arrays themselves, so only the migration tests cover the conversion.
- `test_clock.py` changed an input along with its expected failure. That input is a node's report, whose meaning changed to the net step.
- `test_host_faults.py` names `shard_isolation` as optional, which its configuration made it before.

## Not checked

The real 4 hours, 6 hours and 15 minutes; pruning and event budgets that follow from the memory limit; the live memory's limit; overload at many times the capacity, and the
hedge budget; slow links; S3; erasure from the disks; backups; power loss; separate machines.

# Second check: the event ring, changed words, the ingest process and zones

Another tester who wrote none of these changes repeated the check, at load averages between 16 and 100. No campaign had a violation, none had
`--max-stall-seconds`, and none was repeated. The needless flags of swaps-1 did not recur in the runs with 8 servers.

## One violation, found by reading

After a wrap, a deletion left its user's pool entries in responses without a flag, if the version lacked that user and had read the events.
That needs a history window or an event budget that drops events of the last 15 minutes. Such events take no block, so the wrap lost the user's inferred cluster silently.
8055948b [infers no cluster from them](../../decisions/live/event-ring.md), and has a test that fails without that.

## New checks and faults

| Promise | Check or fault | Mutation, and its failed cases |
| --- | --- | --- |
| A response that lacks its user's overwritten event has the flag | `lost_events`, with `--wraps` | `unflagged_wrap`: 94 |
| No other response has it | `kept_events`, `degradation` | `flagged_wrap_of_others`: 90 and 767 |
| A build ends it, without a client's request | `wrap_recovery` | `no_build_after_wrap`: 1 |
| A user who lost events is deleted, or all responses have the flag | `removals` | `unflagged_deletion_after_wrap`: 212 |
| A deletion that passes a backlog removes the waiting events | `deleted_ids`, with `--backlogs` | `event_after_passing_deletion`: 99 |
| The client survives a faulty ingest process | `failover`, with `kill_ingest_process` and `pause_ingest_process` | |

`--wraps` limits the ring to 1 MiB, and `--backlogs` delays decoded events by 0.25 to 3 s. Neither runs in CI. The 30 earlier mutations were not run again.

## Campaigns of the second check

Faults include the recorded floods and deletions after a wrap. A run whose faults give a check no case names it as optional, or reports that.

| Commit | Options | Seed | Faults | Operations |
| --- | --- | --- | --- | --- |
| a22d65e0 | `--config small_memory`; killed, paused and slow servers | 1 | 9 | 62,946 |
| a22d65e0 | `--swaps --servers 8`; faults of servers | 4 | 4 | 53,974 |
| a22d65e0 | `--wraps --write-ids`; faults of ingest processes | 2 | 5 | 27,975 |
| a22d65e0 | `--backlogs` | 3 | 6 | 41,749 |
| d73d4930 | `--zones --wraps --servers 6` | 5 | 5 | 52,185 |
| d6642f54 | `--swaps --servers 8 --rollbacks` | 6 | 5 | 77,031 |
| d6642f54 | `--overlap --wraps` | 7 | 26 | 56,566 |
| d6642f54 | `--backlogs --wraps --shards 3 --servers 6` | 8 | 9 | 60,018 |
| d6642f54 | Stopped and killed shards, full server disks, faults of ingest processes | 9 | 6 | 46,019 |
| 29b399d4 | `--config retention --wraps`; `kept_events` had no case | 10 | 4 | 26,535 |
| 29b399d4 | `--swaps --servers 8 --wraps --rollbacks`; `kept_events` and `write_order` had no case | 11 | 4 | 52,357 |

A paused ingest process delayed a write of the Python client by up to 4.2 s, and a killed one by 0.35 s.

| Script, at d73d4930 | Run |
| --- | --- |
| `ingest_faults.py` | 150 clients sent 24,672 small batches, a twentieth of them invalid, under 14 kills and 7 pauses of ingest processes. Of 2,454 valid ones without an acknowledgement, 1,800 were saved whole and 654 not at all. The graph's count and checksum equal those of the saved batches. |
| `worker_faults.py` | 4.8M events. 9 builds with a killed, erased, paused or slow worker gave the same responses as 2 without. The log shows the recomputation of single copies. |

## Changed tests since 983d3147

These checks were removed although their promise or mechanism remains. They are restored, and pass.

- The simulation of deletions and failovers accepted any subset of the live item neighbors, even none. It now requires each entry whose cell no deleted user can have taken.
- A mapped file doesn't delay the release of later ones. A paused subscriber doesn't retain a closed sender. A delayed handshake doesn't shift the times.
- Deleting 120,000 of 150,000 live users sets no flag, and alternating events and deletions leave a count unchanged.

These follow a changed design, and stay:

- The pool and the item queues after a deletion no longer equal those of a log without that user (journal-32).
- A peak on one shard, and a dropped upsert, no longer flag all responses.
- `shard_isolation` accepts a lost shard's users in the same version, once a server can have been lent.

## Not checked in the second check

Snapshots and byte limits at real sizes, since the graph is small; a disk that evicts a version; a zone's loss with over two shards. In that case, a server with over
a quarter of its streams late changes no source before a connection's timeout of 4 s, so it should flag responses for that long. The first check's omissions remain too.

A later campaign with wraps, on the source of 75311a01, timed out through an error of its workload. That waited for a version beyond a deletion, although the server's own build had
cut the log after the wrap, and ended the flag in 5 s. The checks `publication`, `wrap_recovery` and `degradation` failed for that reason, and the others passed on 90,244 operations.
The workload is corrected, but has not run since.

# Third check: the kernel hop, feedback, storage changes and followers

A tester who wrote none of the changes since 16ceb5ad repeated the check, at load averages between 9 and 72. No run lost or repeated a write, mixed versions,
went backward, or showed a hidden, seen or disliked item without the flag. No campaign had `--max-stall-seconds`.

## Three bugs

Each fix has a test that fails without it.

| Bug | Found by | Cause | Fix |
| --- | --- | --- | --- |
| With several URLs in `log.follow`, a promotion stayed in `retiring` | The first run of `promotion.py` | The link used the client's rule to require a primary, which a retired primary refuses. The tests had one URL. | bb59c350 |
| After an outage of the link, a follower's flag could end up to 1 s early | Reading | The newest read's copy lag also counted for the older times of the pool and the impressions. | 99b90cde |
| Ingest processes stalled once each, for 2 to 20 s, and one was killed | `availability`, twice, beside the test suite | The first Arrow batch loaded a second specialization of `hash_rows` on the event loop. Each starting process held that kernel's file lock for 0.6 s, during numba's initialization. | 38c0af30: one specialization, and a lock of 7 ms |

The stall first looked like the machine's load, and a trace of opened files with JSON bodies showed no late load. It recurred with a watchdog, whose 22 stack dumps were all in
that lock. After the fix, the trace shows no opened file with Arrow batches either. The campaign then passed `availability`, but on a quieter machine.

## Promises

The checks above cover the old promises, now through the kernel hop. Two scripts in [promise_check](../../experiments/promise_check) add these:

| Promise | Check |
| --- | --- |
| An impression or dislike excludes its item within `pool_max_lag`, until the user's deletion, and excludes no other item | `feedback`, `other_items`: each unflagged response shows the state of all 60 items |
| A follower counts its lag from the primary's times | The same, and `hides`, on the follower's responses |
| `promote` loses no write, and write IDs keep their outcomes | `saved_once`, `final_hides`, `final_attributes`, `final_feedback` |
| It never leaves two clusters that accept writes, or lowers a client's version | `one_primary`, `monotonic_versions` |
| `promote --force` names the writes that may be missing, and the old primary keeps them | `saved_once` |

## Campaigns of the third check

| Source | Options | Seed | Faults | Operations | Failed cases |
| --- | --- | --- | --- | --- | --- |
| 66cc9ccd | `--shards 3 --servers 6 --wraps --write-ids`; faults of servers | 21 | 8 | 53,207 | 0 |
| 66cc9ccd | `--zones --shards 3 --servers 6` | 23 | 5 | 70,841 | 0 |
| With the followers' fixes | `set_campaign` | 24 | 10 | 71,326 | 1 of `availability` (1) |
| With the followers' fixes | `--swaps --shards 3 --servers 9 --rollbacks`; faults of servers | 22 | 6 | 92,937 | 12 of `availability` (the stall), 160 of `swap_capacity` (2) |
| The same, with a watchdog | The same | 22 | 0 | 23,243 | 12 and 94, likewise |
| 1c93ccac | The same | 22 | 0 | 35,609 | 155 of `swap_capacity` (2) |
| 1c93ccac | `--busy --shards 3 --servers 6`; faults of servers, shards and an ingest process | 25 | 6 | 86,431 | 0 |
| 1c93ccac | `--config small_memory`; faults of servers; it ended before the flood | 26 | 2 | 13,263 | 0 |
| 1c93ccac | The same, with the flood | 27 | 6 | 37,319 | 3 of `degradation` (3) |
| 1c93ccac | The same, with the corrected workload | 27 | 5 | 31,770 | 0 |

In most runs, `shard_isolation`, `failover` or `freshness` had no case. Only the run with `--busy` gave all three one.

1. **Slowness.** Both servers were slow for a second without a fault. A hide waited for 0.66 s, the opposite write passed it, and it got the 503 that keeps their order.
2. **An error of the check and the manual.** With 3 replicas, one half of a swap is a single server, so 3 of 9 were ready, and never fewer. The check needs an even number of
   replicas. The manual now says that the half is rounded down. In the run with faults, 7 reads of the Python client failed after the kill of such a server, as documented.
3. **An error of the workload.** The flags were right: the flood had overwritten that user's event. But a flood now reaches one shard, and the workload took the status of another for
   the recovery. It now waits for every server.

| Script | Run |
| --- | --- |
| `promotion.py`, seeds 2 and 3 | 5 planned and 2 forced promotions, between 2 and 3 shards, with 26 kills, pauses and cuts of the link. No call of the Python client failed. Of 35,467 responses, 6,987 had the flag, whose need was not checked. The forced ones left 312 of the tracked events only on the old primary, all after the printed time. |
| `feedback_faults.py`, `swaps`, seed 31 | 3 shards, 4 faults in swaps, rollbacks, and a change to 1 shard and back: 31,294 responses |
| `feedback_faults.py`, `servers`, seed 32 | 10 faults of servers' files, clocks and networks: 32,987 responses |

## Changed tests since 16ceb5ad

- The changes for slow machines keep their assertions. `send_unhedged_events` and the backfill in `test_import_faults.py` only prevent a second copy. The interrupted import now proves that it was incomplete.
- No campaign has a weight below 0 any more, so only the scripts and `test_feed_tutorial.py` have dislikes under faults.
- The flood of `small_memory` now wraps the ring, and no longer fills the table of new IDs.
- `test_server_memory_is_that_of_the_measured_run` takes that run's division as an input, so it no longer tests the planner's.
- An operand's error may be 4.9% instead of 4.7% on small indexes, and is tighter on large ones.
- Of the four mutations that follow moved code, `unflagged_neighbors` and `deleted_neighbor` were run, and each failed its check.

## Not checked in the third check

The binary response under faults; retractions, an archive or retention on a follower under faults; a storage change on a follower; TLS between clusters; separate machines.
A load balancer in `log.follow` stops routing to a retired primary, so that promotion can stay in `retiring` until `log.follow` is removed. That follows from reading, and was not run.

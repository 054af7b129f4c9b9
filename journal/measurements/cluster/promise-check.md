# Checking the guarantees from the clients' side

**Problem.** Component tests can't show that the whole cluster keeps its promises while nodes fail under load. This check
was written from the brief and docs/, by an author who had written none of the product's code.

`tests/faults/workload.py` records every attempt of plain HTTP clients (no `min_version`, a random server each time) and of
`AsyncClient`: about 210 reads a second, open-loop, and 20 writes, with back-to-back builds, rollbacks, hides and
deletions. `tests/faults/checker.py` uses only that history and the recorder's clock. Three settings differ from the
defaults: `tune = false` for short builds, `stale_after = "15s"`, and `cluster_weight = 1e-6` (see "Wrong guesses").
`--config refuse` adds `stale_policy = "refuse"`, and `--config retention` a history window and a retention of 20 s
(and, from run 12, a second request process). `--busy` adds 2,400 pipelined requests a second per server, whose responses
are all checked. A server then defers its acknowledgement of a switch, and frees old versions gradually.
`--config sharded` replicates no item list, and with `--config partial` the growing graph outgrows `replicated_memory`.

## What is promised

| Promise | Source | Check |
| --- | --- | --- |
| An acknowledged event survives a minority's loss and any power cut | Brief, guarantee 1 | `saved_events`: each version's `event_count` and `event_checksum` equal those of the writes acknowledged up to its `log_offset`, by a separate implementation of the checksum |
| A batch is whole or absent; a retry counts once | Guarantee 1 | `saved_events`: some subset of the ambiguous batches must explain the remainder exactly. A third of the failed plain batches is never retried. |
| Offsets grow; every saved event reaches a version | Brief, API | `offsets`, `publication`. A requested build must be published within 10 minutes. |
| A window drops nothing recent, and nothing after the last published cut | Guarantee 1 | `saved_events` with a window: bounds on `event_count`, but no checksum. `version_tags` reads single batches. |
| A late copy of a write can't restore a deleted user | Guarantee 1 | `deleted_users`, `saved_events`: deletions prefer the users of hedged and retried batches |
| A response comes from one version | Brief, guarantee 2 | `single_version`: disjoint item groups whose indexes shift in every version; equal requests get equal lists within a version |
| It is tagged with that version | Brief, guarantee 2 | `version_tags`: a recent batch's item has neighbors exactly if the tagged version has read the batch |
| Never a partial list | Guarantee 2 | `full_responses`, `single_version` |
| Versions never go backward, without a token too, and through rollbacks | Brief, guarantee 3 | `monotonic_versions`: a plain request gets at least what *any* client had received before it was sent |
| A user active in the last 60 s is a source, or the pool is reported degraded | Brief, guarantee 4 | `pool`: from 1 to 60 s after the acknowledgement, the user's unique item is in its cluster's queue, for known and new users |
| A bot evicts nobody; an eviction is reported; a server killed during its replay hides nobody | Guarantee 4 | `test_pool_eligibility.py`: 200 and 1,024 users in one queue |
| A stale graph is flagged or refused, also after a rollback | Brief, guarantee 5 | `staleness`: a cut precedes the first acknowledgement of a higher offset |
| Hide, unhide and delete apply within a second | API | `hidden_items`, `deleted_users` (unless `pool_degraded`), `saved_events` |
| That holds on every route, and for an item that only deleted users had | Guarantees, deletion | `hidden_items`, `deleted_ids`: a search of each whole body, from GET and POST recommendations and explanations, batches, both similarity routes and the example user |
| A late retry or a repeated import restores no deleted user | Deletion | Two thirds of the deletions are followed by the user's events, live or as backfill |
| An active user is in the pool of every shard's servers | Guarantee 4 | `broadcast`: any server ranks a visitor itself. If `/v1/explain` puts the visitor in the active user's cluster, it must get that user's item. |
| With all lists replicated, a lost shard fails only its own users | Guarantee 2 | `shard_isolation`, during `kill_shard` without another fault |
| A failure is a 503 with `Retry-After` | Guarantees | `refusals`, which also counts a malformed body |
| Recovery needs no operator | Operations | After each local fault, within 3 minutes: all nodes up, every etcd member voting, no missing copy, no degraded pool |
| An old disk and a lagging node form no quorum | Guarantees | `restart_from_old_majority`, under all checks |
| After an exclusion, a restart needs no operator; `recover` with an intact majority loses nothing | Guarantees, operations | `restart_after_exclusion`, `recover_without_node` |
| The next disk can be replaced once the status shows the last one as up, with no missing copy | Operations | `replace_disks_in_turn`. Each local run ends by erasing the workers, so that its last build reads the whole log. |
| Damage to a running storage node is repaired | Guarantee 1 | Half of its files, etcd's too, are overwritten, truncated or deleted. The next fault follows after 11 to 50 s, which is sooner than the documented detection times. |
| `/readyz` fails before the first version, without a lease, and at a start without the other shard | Operations | `readiness`. It does not check that a ready server answers 200. |
| The library retries until its timeout, except in an overload | API | `library_retries` |
| Ingest resumes within 5 s; the library hides one server's failure | Targets | Measured |

Not checked here: builds that approach the 4 h deadline, backup, API key scopes, wrong clocks on a storage majority, and
the size of the retry budget, because no cluster was overloaded. A pool probe reads the active user's own cluster as that user.

## The checker fails when it should

`tests/faults/test_faults.py` alters a recorded history, mostly in one response. `python -m tests.faults.mutations`
breaks the product itself and runs one to four faults. On 1ed4acf and a1b0667:

| Mutation | Violations of the expected check |
| --- | --- |
| The writer drops one event from 2% of the batches | `saved_events`: 6 |
| The history window is a tenth too short | `saved_events`: 8 |
| The window ignores the last published cut | `saved_events`: 1 |
| Shard reads use the newest loaded version | `single_version`: 154 |
| A lease never expires | `monotonic_versions`: 301 |
| Lag is never reported | `pool`: 20 |
| A replay uses the server's own clock | `pool`: 82 |
| `stale` is set 1 s late | `staleness`: 130 |
| A stale graph is flagged instead of refused | `staleness`: 3,545 |
| Hiding does nothing | `hidden_items`: 8,916 |
| Servers ignore directives | `deleted_users`: 32 |
| A busy server acknowledges a switch before it gives up its lease | `monotonic_versions`: 452 |
| A salvage appends nothing | `saved_events`: 2 |
| A restarted server forgets its highest revision | `offsets`: 113 |
| A starting server ignores the other shards | `readiness`: 85 |

Three were missed at first. The unchecked period of a fork included the only version after the salvage. A kernel now reports
lag too, so the old mutation disabled only one of two reports. The run with the short window was too short: in a repetition,
the window limited no cut whose time the client could bound. It now has four faults instead of two.

## Runs

`python -m tests.faults.campaign` gives each of 3 storage nodes, 4 servers, 2 controllers and 3 workers (2 before run 7) its own network
namespace, tmpfs and libfaketime clock (etcd itself keeps the real one). Every role gets SIGKILL, SIGSTOP, full and
one-way partitions, empty, old, corrupt and full disks, and clock jumps of up to 10 h, for 1 to 18 s. There are also pairs
of faults, losses of the etcd majority, a kill of all nodes, and the loss of every disk but the storage nodes'. 40% of the
faults start when a version switch is announced. Runs 4 to 6 add signals to single processes, and partitions from the
storage nodes only. From run 7, every role also starts with a clock that is up to 10 h wrong, the files of running servers
and workers are overwritten or truncated, and two workers fail at once. Simultaneous faults count as one.
Each run split its faults over parallel clusters, on a shared machine.

| Run | Commit | Seeds | Faults | Result |
| --- | --- | --- | --- | --- |
| 1 | ec83a94 | 0-3 | about 45 | Two hangs and 3 pool violations: bugs 1 to 3. Stopped. |
| 2 | a3045a1 | 0-3 | 208 | 41 pool violations: bug 3, not yet fixed |
| 3 | b3e7e64 | 0-3 | 208 | No violation |
| 4 | 019a370 | 4-7 | 256 | No violation; ingest gaps above 5 s: bug 4 |
| 5 | 467b6d2 | 4-10 | 224 | No violation in 633,246 operations and 504 versions. Longest ingest gap after a single fault: 4.1 s. |
| 6 | 7020f30 | 11-17 | 63 | No violation. Longest gap: 4.1 s. |
| 7 | Five, from 606a036 to 7273365 | 20-26 | 230 | No violation; ingest gaps of 4.3 s behind refused reads: bug 6 |
| 8 | 7964d5e | 27-30 | 130 | 5 `deleted_users` violations, of one user: bug 7 |
| 9 | 7964d5e, without and with the fix | 31 | 28 server partitions each | 13 violations, and none |
| 10 | 9606835 | 40-45 | 220 | No violation in 681,792 operations and 484 versions. 82 faults at a switch, 36 each with `refuse` and `retention`. Longest gap over all 64 pairs of fault and role: 3.3 s. |
| 11 | a3bddc5 | 50-52 | 72 | No violation. Longest gap: 3.4 s. |
| 12 | 6549488 | 60-70 | 212 | No violation in the histories, but one of the 11 clusters stopped building after 12 faults: bug 10. Longest gap in the others: 2.4 s. |
| 13 | a5d1fc0 | 64, 71-76 | 79 | No violation and no hang. 16 were only clock jumps of controllers and workers. Longest gap: 3.0 s. |
| 14 | 1ed4acf | 80-84, 86, 87 | 127 | No violation. Two more clusters, with 3 faults each, gave no verdict: a fork lost the build request that the workload awaited, and the checker failed on a reused version number. |
| 15 | a1b0667 | 88, 89 | 70 | No violation |
| 16 | 3599fab | 90-93 | 84 | No violation in the histories, but one cluster lost its quorum permanently: bug 11 |
| 17 | 852e430, 3d28206 | 94-96 | 74 | No violation. Longest gap of runs 14 to 17: 4.1 s. |
| 18 | 378d0df | 92, 100, 101 | 60 | Only damage to running storage nodes. No hang. **One `refusals` violation: bug 12.** Seeds 102 to 104 were stopped for the next commit; the first two had no violation in 34 more faults. |
| 19 | c218efc | 110-115 | 193 | 1,057,884 operations, 513 versions, 77 faults at a switch, 50 with `--busy`. **Bug 12 twice: 12 plain requests and 3 library calls got 500.** Two `saved_events` reports (below). No other violation and no hang. Longest gap: 3.2 s. |

After c218efc, only the coefficients of `coengage plan` changed in the source. Run 19 fails `saved_events` for two versions,
each a rollback right after a fork, to the last graph from before the salvage. That graph lacks the salvaged events, whose
new offsets are above its own, and guarantee 1 lets a rollback take newer events out. The checker knows only their old
offsets. The builds before and after both rollbacks are exact. The check was [replaced later](#a-rollback-across-a-salvage).

From run 14, the campaign also deletes open files, damages running storage nodes, restarts from an old majority (with and
without a fork) and starts one server alone. Gaps don't count the last two, which stop several nodes. From run 16, storage faults last up to 40 s.
With `--busy`, servers exceeded 1,000 responses in 89% to 96% of the seconds in which they answered (runs 14 to 19). No request process
crashed.

**Separate machines** (13 virtual machines and a client, after bugs 1 to 3): 52 faults, 128,779 operations, 71 versions,
no violation. The first 46 came about every 10 s, without waiting for recovery: power cuts, kills, pauses, partitions,
empty disks and `date -s` by 7 h. Then came a 60 s pause of a server, the loss of the etcd majority, an old disk, a power
cut of all nodes (unsynced writes lost in every data directory), the destruction of 2 of the 5 storage nodes, and a power
cut of all the rest. Ingest stopped for 7.3 s and 9.9 s at the two power cuts. The wait for an absent storage node was
raised from 5 s to 30 s afterwards, which lengthens the second.

**Separate machines again**, on 6549488 (14 and a client, two request processes per server): 52 faults, 154,206 operations,
105 versions, no violation. The first 47 came about every 9 s, now also with a server that starts 7 h ahead. Then came an old
disk, the loss of the etcd majority, a power cut of all nodes, and the destruction of 2 of the 5 storage nodes. That cut
took 6 s to reach all 14 machines, so a partition first isolated each storage node, and the client.

## The full-load runs

`python -m tests.faults.load_history record` sent about 90 requests a second beside the [full load](full-load.md), with default
settings. `check` joins that history with the count, checksum and offset of each of the load's 444,369 recorded batches.

| Promise | Result |
| --- | --- |
| 1 | `saved_events` **fails** for versions 2 to 5, because one of the 32 load clients was lost with its record. Their surplus is 1,338.00, 5,645.01, 8,741.02 and 8,741.01 mean batches. The first two match that client's schedule, which started about 1 s late. A loss of a few batches would not show. Every write up to the last cut was served within 843 s, and 3,788 followed that cut. |
| 1, from version 4 to 5 | Exact in count and checksum, over 285M events. Version 5 has 17 fewer than the sum of the batches, because consecutive load runs shared 45 timestamps. Regenerating those batches gave 17 equal events, with exactly the missing checksum. `check` itself does not do that. |
| 2 | No violation in 87,900 lists and statuses, 36,614 tags and 29,249 full responses. The load generator counted no invalid response among 475M. |
| 3 | No violation in 209,937 responses, nor in the load generator's |
| 4 | No violation in 40,386 reads |
| 5 | Undecided, because no graph became stale. None of 2,443 statuses understated the graph's age. |

On f21b5f0, with power cuts of a server, a storage node, the leading controller and two workers, all 28 load records
survived and `check` passed:

| Promise | Result |
| --- | --- |
| 1 | Version 2 is exact in count and checksum, given version 1, whose 802M events are inferred. Version 3 is a rollback. Only 28,195 of the 140,863 writes precede the last cut, so the others are unchecked. |
| 2 | No violation in 21,519 lists and statuses, 8,915 tags and 797 full responses. The load generator counted no invalid response among 150M. |
| 3, 4 | No violation in 51,137 and 9,811 responses |
| 5 | Undecided. None of 595 statuses understated the graph's age. |

## Library latency while one server fails

`python -m benchmarks.client --seconds 60` as of a5152b3 (now part of `benchmarks.serving_tail`).
p99 in ms, one run each. No request failed.

| Machine | Requests/s | No fault | Paused | Killed |
| --- | --- | --- | --- | --- |
| 32 cores, partly in use | 2,000 | 32.9 | 36.2 | 33.5 |
| 8 virtual cores for the cluster and the client | 500 | 53.6 | 29.6 | 45.1 |
| The same | 2,000 | 111.5 | 594.0 | 235.3 |

The small machine missed 50 ms without any fault. We did not find out why. On separate machines, under the workload above
(50 library reads a second), p99 was 46.8 ms during the 60 s pause, and 30.2 ms over the first 46 faults, with 0 of 24,850
requests failed. In runs 2 to 4, p99 during a server's kill or pause was 19 to 47 ms in 11 of 12 clusters. In the
twelfth it was 20.7 s: other work overloaded the machine (load average near 80), and all four clusters' ingest stalled at
about that time, for up to 28 s. In run 5, none of 6,477 such requests failed, and p99 was 19 to 34 ms in six clusters.
In the seventh it was 188 ms, from one slow second, 3 s after a kill. We did not find its cause.

In runs 10 and 11, none of 4,097 such requests failed, not counting the cluster that refuses stale graphs. p99 was 42, 127
and 360 ms in run 10, where six clusters saturated 14 cores, and 19 to 24 ms in run 11, with three clusters on those cores.
In run 19, none of 6,968 failed. p99 was 0.76 s, and 3.6 s with `--busy`, while five clusters saturated 12 cores, and 20 ms
for one cluster alone.

## Bugs found

1. **etcd never recovered from a lost quorum in a cluster with credentials.** Two of the first four clusters hung at
   their third fault. The surviving members used all their CPU on 2,000 queued TLS handshakes. Each hedged attempt
   opened a connection (up to 16 per call), and etcd chose P-384, which its Go version computes with `math/big`:
   21.6 ms of CPU per handshake, against 3.5 ms for P-256 (both with the member's other work). Clients now offer only
   P-256, and a call keeps at most two attempts pending per member. The two changes were not measured apart.
2. **A full disk was treated as a corrupt one.** etcd exits on `ENOSPC`. Its node then erased a good copy and rejoined,
   14 times in 26 s, while a second node's disk was full too. A member now waits for free space and keeps its data.
3. **A slow clock silently removed active users from the pool** (guarantee 4). A server whose clock was set back stamped
   its commits as old. Tailing corrected the stamp, but the replay at the next version switch dropped the event. A replay
   now bounds each time by the last poll that did not return the event, and stamps ignore backward steps.
4. **Ingest stalled for over 5 s behind a server that answered reads but could not commit**: 5.2 s when it was cut from
   the storage nodes, and 7.6 s (the whole pause) when only its main process was paused. The client took it for busy, and
   delayed its hedge tenfold. Small writes now hedge within 4 s, and etcd writes time out sooner. Until the fault ends,
   a share of the writes still waits that long. A backfill batch above 64 KiB can wait 30 s.
5. **A partitioned controller exited** when it lost its leadership, on an exception from Dask's shutdown. No promise was
   broken. It is fixed.
6. **Refused reads delayed the same client's writes** by up to 4.3 s. They retried a stale graph for 10 s each, and held
   the semaphore that limits outstanding calls. Writes now have their own.
7. **A deleted user came back.** A hedged copy of a batch waited on a server that was cut from the storage nodes. After the
   partition, the server dated the batch's arrival by the upper bound of the cluster's time, which a slow clock
   synchronization puts up to 3 s late. The deletion then seemed to precede the batch. The server now uses the lower bound.
   Server partitions alone (`--fault-pattern '^partition\w+ server-.$'`) reproduced it within 28 faults.
8. **A server that started with its clock 10 h ahead** took the recent log for expired: 52 pool violations in a separate
   trial before run 7. See [cluster-clock.md](../../decisions/storage/cluster-clock.md).
9. **Bytes written into a running server's mapped files reached a response**, in another such trial. See
   [shard-image.md](../../decisions/memory/shard-image.md).
10. **A build hung after the controller's clock was set back by 10 h.** Dask delays a batch of messages until a deadline in
    Unix time, which a unit test reproduces. That deadline now uses the monotonic clock.
11. **Damage to one storage node at a time ended the cluster.** A running etcd keeps using deleted or overwritten files, so
    two members looked healthy but could not restart. The third crashed on its own damage and never caught up, and then one
    of the two crashed. A node now verifies its running member's files. The same seed then passed.
12. **A running etcd member returned a corrupt value**, just after its database file was overwritten. One status request got
    500 instead of 503, and the member crashed 25 ms later. The database has no checksums, so a value that still parsed
    would have been used. 0.4.0 [keeps the database in memory](../../decisions/storage/etcd-database.md).
    In run 19 it also failed one server's writes for about a second. The library does not retry a 500.

## Release 0.5.0

No period is exempt from the checks any more. `--overlap` starts a fault every 0 to 8 s on nodes that no other fault holds, and
never waits for a recovery. Only one storage node at a time loses data or has a wrong clock, and the next one follows as soon as
the status permits. New faults are a system suspend (Python's monotonic clock stops, but not uvloop's or etcd's), partitions from
the servers only, and the loss of a whole shard. All local runs shared a machine with a load average of 30 to 90 on 32 cores.

| Run | Seeds | Faults | Result |
| --- | --- | --- | --- |
| 29 | Separate machines, on 3201285 | 50 | One `deleted_ids` violation in 157,680 operations and 78 versions: bug 14 |
| 30 | 201, 202 | 130 | 3 `deleted_ids` and 16 `readiness` violations: bugs 14 and 15 |
| 31 | 203, 204 | 140 | False `single_version` and `broadcast` reports (below), and no other |
| 32 | 205-207 | 134 | No violation in the histories, but seed 206 never recovered from its 24th fault: bug 16 |
| 33 | 206, 208, mostly storage faults | 130 | No hang. 26 false `single_version` reports, and no other. |
| 34 | 209, only `kill_shard`; 210, `storage_campaign`; both without `--overlap` | 12 and 14 | No violation |
| 35 | 211, 212 | 140 | No violation |
| 36 | 213-217, on 38d81e7 | 262 | No violation in 502,528 operations and 137 versions. 251 faults overlapped another, and 61 began at a switch. |

In run 36, seed 213 had `--busy`, 214 `partial` and `--rollbacks`, 215 `sharded` and 216 `retention`, with 58 faults each. Seed 217 had 30,
with the pattern `replace_disks|^(kill|pause|partition)_node (server|controller|worker)-.$`.

Run 29 had 11 virtual machines and a client, for 12 minutes: 25 power losses that dropped unsynced writes, 10 partitions,
4 pauses, 2 clock steps, and 9 storage disks that were replaced back to back, one with its machine. Two of the power losses hit all
storage nodes, and two all nodes. Others hit a second storage node during a rejoin or an exclusion. It predates the item queues
and the stored aggregates.

Run 37 repeated that layout on 79e2aa1, with seed 301: 31 random faults in 200 s, without waiting for recovery, then the three storage
disks in turn, and both workers' disks. It had no violation in 82,813 operations. `shard_isolation` had no case, because no shard lost all its
servers. The disks were back after 8, 76 and 10 s. The slow one was on a slow machine, which needed five passes to catch up with new segments.

14. **Similar items listed a deleted user's own item without a flag.** Other shards learn from the broadcast that an item has
    lost its last user, but that route reported only the lag of the log. It now reports a late broadcast too.
15. **A starting server was ready although the other shard was dead.** It trusted the servers' reports in etcd, which stay until
    a controller evicts them. Before lists were replicated, its replay needed the other shard, which concealed that. It now sends each
    shard an empty read.
16. **Two storage nodes waited for each other indefinitely.** One running member's log files were deleted while a second node was cut off.
    The second node returned during its exclusion, and stopped its member. That member's removal needed two intact logs, and the
    damaged member kept running because the quorum needed it. So writes were acknowledged with one intact etcd log. A damaged member now
    stops in that state, if the quorum can form again without an operator. Faults that wait for a recovery can't reach this state.

The false reports came from the checker:

- Item queues add live entries to U2I2I lists and to similar items, so two responses of one version can differ. The lists that we
  compared differed by one entry from some moment on. Setting the queues' weight to 0 would have left them untested. Instead, the compared requests now use items
  that get no live traffic, and must still be equal.
- `broadcast` matched two missing clusters: of a visitor whose item had left the history window, and of a user whose activity had expired.

The checker detected all 22 mutations, at the time of runs 31 to 33. These are new or rewritten:

| Mutation | Violations of the expected check |
| --- | --- |
| An empty storage node is up without its segments | Segments were lost, no build succeeded again, and 635 writes were never published |
| Storage nodes don't wait for an absent one | `offsets`: 104 |
| The similarity routes never report lag | `hidden_items`: 6 |
| Similar items ignore blocked items | `deleted_ids`: 2 |
| A repeated import restores a deleted user | `saved_events`: 4 |
| A replay's clock omits suspends | `pool`: 81 |
| Other shards' activities are dropped | `broadcast`: 55 |
| A late broadcast is not reported | `broadcast`: 15 |
| No list is replicated | `shard_isolation`: 296 |

Two were missed at first. The third one above cut off all servers, so no hide was acknowledged meanwhile. The mutation that drops an event still
selected batches by their old size.

The reproductions of 22 faults that were reported for 0.4.0 found none of them. One needed a change: its search for an offset in a backup's
manifest now allows a further field.

### After attributes, retractions and the direct kernel

Each seed had 40 faults with `--overlap`, at a load average of up to 140 on 32 cores.

| Run | Commit | Seeds | Result |
| --- | --- | --- | --- |
| 38 | a764b12 | 401; 402 `partial`, `--rollbacks` | No violation in 70,825 operations. Seed 402 gave no verdict, because the recorder's disk filled up. |
| 39 | 81e8672 | 403 `partial`, `--rollbacks`; 404 `--busy` | No violation in 157,405 operations |
| 40 | 30cc06f | 411 `--busy`; 412 `partial`, `--rollbacks`; 413 `sharded` | No violation in 283,915 operations and 60 versions. 20 faults began at a switch. |

`shard_isolation` had no case. The documented procedures then ran on `coengage up`, with up to 110,000 events:

| Procedure | Result |
| --- | --- |
| Upgrade from 0.4.0, with its first start interrupted | The same version, hides and deletions, and 96% of the top 50 items. The next build has 0.4.0's count and checksum. |
| 0.4.0's backup, saved `Recommender`, API examples and client | The same count and checksum; 95% of the top 50 items; all run |
| Kafka's mock cluster to filtered responses; 30,000 wrong events; a restart during the hold; two concurrent retractions | Held and reported, and then the earlier checksum |
| A retraction and an undo, then a restart; overlapping backups with attributes; a killed restore, then two at once | The same count, checksum, attributes and permitted items |
| A retraction of events in the archive's checkpoint, then the loss of all aggregates | The events stay out |

They found two faults that the random runs could not, both now fixed:

- **A held graph outlived a retraction.** `coengage publish` or the hold's expiry then [served the retracted events](../../decisions/build/quality-gate.md#decisions).
- **A saved retraction got 503** if its count failed, as on a server without `log.archive`. The client repeated it for a minute,
  which extends an open range over newer events, and then reported a failure. The count now precedes the write.

### Changes to existing tests since 0.4.0

These are less strict, each because the documented promise changed:

- Five storage nodes restart without two others only if those were excluded before. The test now also requires that two of the remaining three refuse a write.
- Damage to a running member's database may now cause errors and a replacement, but still no wrong value.
- A stalled event of a deleted user is acknowledged and dropped by its timestamp, instead of refused. One with a timestamp after the deletion counts.

The others are as strict or stricter. An old disk now forms no quorum even without a server that has seen more. A replaced disk must have
its segments before its member starts, with no controller; writes during the replacement moved to `test_host_faults.py`. A restore must
refuse other writes. A full live state must keep earlier events. The tests of forks, salvage and checkpoints went with their code.

## Release 0.4.0

| New promise | Check |
| --- | --- |
| Damage to a running member's files changes no answer | The file faults of bug 12, under all checks |
| A member restarts from its checkpoint and log after any crash | `tests.faults.storage_campaign`. After each fault, all members must also have equal keys, values and revisions, with every acknowledged etcd write. |
| A damaged checkpoint is rewritten within 35 s | `damage_all_checkpoints`, then a power cut of all storage nodes |
| A 0.3.0 cluster upgrades one node at a time, or with a full stop | `--upgrade`, after 150 s of load on 4f492df |
| A rollback resumes the previous version's live state | `--rollbacks`: three after each build, under all checks |

`storage_faults` gives each storage node ext4 on a loop device. A power cut shuts that file system down without a flush of
its journal. Without the checkpoint's fsync, a single storage node then never restarted, so the cut does lose writes. It
doesn't tear or reorder sectors. Additional etcd writes fill a log file in about a minute. A fault waits until the node's
files show a replay, checkpoint, transfer, installation or conversion, and pauses the node there. In run 28, 22 of 27 such
faults hit their window.

Not checked: the limits on unmerged segments, the copies of export files, the expiry of `standby_duration`, and replays in
chunks of over 20,000 events. The last is the only path in which 856962d differs from df3ebef.

| Run | Commit | Seeds | Faults | Result |
| --- | --- | --- | --- | --- |
| 20 | bebf945 | 92, 100, 110, 112 | 106 | No violation. Two clusters had ingest gaps of 10.5 and 12.4 s in the same seconds, at a load average of 143 and without an etcd restart. |
| 21 | bebf945 | 120, storage | 22 | A rolling upgrade. 7 reports of the old check for one rollback across a salvage, and none of the new one. Gaps of up to 9.8 s with one node down, while four clusters shared 5 cores. |
| 22 | bebf945 | 121, one storage node | 1 | **No recovery within 180 s of an upgrade: bug 13** |
| 23 | 84175f4, 45a8b65 | 121 | 13 each | No violation, with a warm kernel cache, and then with the fix and a cold one, on less loaded cores |
| 24 | 84175f4 | 132, 133, `--etcd-only` | 38 each | Equal members and no lost write, on etcd 3.4.16 and 3.5.16 |
| 25 | 515d936 | 140, 141, `--rollbacks` | 40 | No violation |
| 26 | ff9ae9b | 150, 151, `--rollbacks` | 63 | No violation |
| 27 | df3ebef | 110-115, 150, 151; storage: 160, 161 | 261 and 44 | No violation |
| 28 | 856962d | 92, 100, 152-159; storage: 121, 162-164 | 236 and 54 | No violation in 2,125,329 operations. 94 faults at a switch. Longest gap for one node: 4.1 s. Seed 162 had five storage nodes and etcd 3.5.16. The three scenarios of `benchmarks.old_disk` kept 295 of 295 events. |

Run 19's options were not recorded per seed, so seeds 110 to 115 ran with the defaults and 33 faults each. Seeds 92 and 100
had `--fault-count 20 --fault-pattern "open_files storage"`. In run 28, 152 and 156 had `--busy`, 155 and 156 `--rollbacks`,
153 `refuse`, 156 `retention`, and 154 and 159 the patterns `storage-` and `start_server_alone`. Six more runs were stopped
for a newer commit or to free cores, without a verdict: seeds 111, 130, 131, 152, 160 and 161, after about 50 faults in all.

Run 28 saturated the machine. Its `--busy` servers were busy in only 36% and 41% of the seconds (86% and 91% in runs 25 and
26), and one recorder's reads fell about 100 s behind their schedule, so its latencies say nothing about the product.

**Bug 13: with a cold kernel cache, servers stopped responding for two minutes.** After the upgrade, 40 kernels compiled for
170 s on overloaded cores. Two kernels that the event loop calls waited for the compiler's lock, so the servers lost their
registration and two builds failed. Since 4ea8ec4, those two compile first. A cold start still takes the compile time.

### A rollback across a salvage

The check was wrong. An old disk and an absent node are a lost majority, the salvage gives the events new offsets, and a
rollback publishes old files. A graph that was cut before the salvage therefore lacks those events, whatever its `log_offset`.

`tests/faults/forks.py` admits only that case. The graph must have been served before the fork ended. It may lack only the
writes above one offset, of those acknowledged between the fault's start and the restart (which include the few before the
old disk was copied). Its count and checksum must be exact for that set, and its responses must agree. Hides and deletions
apply as before. A second model reviewed the change. Run 21 met the case by chance, and one offset explained it exactly. The
mutation `loss_until_salvage` drops one more commit from only that graph, and fails; `correct_rollback` passes.

### Mutations

On 856962d, the checker detected all 16, but two were missed first:

- `late_stale_flag`, on df3ebef. Probably no graph was being served at an age of 15 to 16 s: in unmutated runs, the flag appears at
  a client-side age of about 14.9 s. Cutting off the controllers at once missed it again, because clients can't bound the first version's
  age closely. The mutation now does that after its two server faults, and gave 267 violations.
- `early_readiness`, on the saturated machine. Unchanged, it gave 88 violations once the load had dropped. It probably shows only if the
  server starts before the controller evicts its dead peers.

### Changes to existing tests since 0.3.0

Two had become less strict, and their authors restored them. The test of a full catalog accepted any overshoot of the
limit, and the test of damaged etcd files no longer damaged a member that had already rejoined. The others are as strict:

- Damage to a `.snap` file needs no rejoin, because each start rewrites that directory from the checkpoint. Its new test
  requires equal data after a restart of a single node.
- An altered value now fails the checkpoint's checksum. The comparison with the majority has its own test, above 4 MiB too.
- The test of an old majority counts its 12 s of refusals from when the nodes listen, which is stricter.
- The tests of export files expect one copy once a newer build exists, as the docs now say, and still keep a last copy.

## Changes to existing tests since 0.2.0

One is less strict. `test_image.py` no longer requires that the shard image refuses truncation, which now frees it gradually.
Guarantee 2 is unaffected: it covers the files on disk, and only a process that could also kill the server can open the image.
Every mapping holds a lock that defers the server's own truncation, which `test_pacing.py` checks. `test_relay.py` now expects
the original offset for a repeated request, instead of a refusal, and still requires that no row is added.

## Wrong guesses

- The first pool check only asked whether the item was in the response. Once a version has read the event, the cluster's
  top items list it too, so bug 3 showed in just 3 responses. A tiny `cluster_weight` separates the two by score.
- For bug 3 we suspected the kernels, and rebuilt the exact version from the history. It answered correctly. The cause was
  the fault *two steps before* the violation.
- Searching only the 40 slowest ambiguous writes gave a false `saved_events` violation at 20,000 events/s: the remainder
  was one small, retried batch. The search now takes all of them, and prunes by event count.
- A mixed response was expected to list wrong items. Some were malformed JSON, which stopped the recorder.

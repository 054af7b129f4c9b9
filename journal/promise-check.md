# Checking the guarantees from the clients' side

**Problem.** Component tests can't show that the whole cluster keeps its promises while nodes fail under load. This check
was written from the brief and docs/, by an author who had written none of the product's code.

`tests/faults/workload.py` records every attempt of plain HTTP clients (no `min_version`, a random server each time) and of
`AsyncClient`: about 175 reads a second, open-loop, and 20 writes, with back-to-back builds, rollbacks, hides and
deletions. `tests/faults/checker.py` uses only that history and the recorder's clock. Three settings differ from the
defaults: `tune = false` for short builds, `stale_after = "15s"`, and `cluster_weight = 1e-6` (see "Wrong guesses").

## What is promised

| Promise | Source | Check |
| --- | --- | --- |
| An acknowledged event survives a minority's loss and any power cut | Brief, guarantee 1 | `saved_events`: each version's `event_count` and `event_checksum` equal those of the writes acknowledged up to its `log_offset`, by a separate implementation of the checksum |
| A batch is whole or absent; a retry counts once | Guarantee 1 | `saved_events`: some subset of the ambiguous batches must explain the remainder exactly. A third of the failed plain batches is never retried. |
| Offsets grow; every saved event reaches a version | Brief, API | `offsets`. A requested build must be published within 10 minutes. |
| A response comes from one version | Brief, guarantee 2 | `single_version`: disjoint item groups whose indexes shift in every version; equal requests get equal lists within a version |
| It is tagged with that version | Brief, guarantee 2 | `version_tags`: a recent batch's item has neighbors exactly if the tagged version has read the batch |
| Never a partial list | Guarantee 2 | `full_responses`, `single_version` |
| Versions never go backward, without a token too, and through rollbacks | Brief, guarantee 3 | `monotonic_versions`: a plain request gets at least what *any* client had received before it was sent |
| A user active in the last 60 s is a source, or the pool is reported degraded | Brief, guarantee 4 | `pool`: from 1 to 60 s after the acknowledgement, the user's unique item is in its cluster's queue, for known and new users |
| A stale graph is flagged, also after a rollback | Brief, guarantee 5 | `staleness`: a cut precedes the first acknowledgement of a higher offset |
| Hide, unhide and delete apply within a second | API | `hidden_items`, `deleted_users` (unless `pool_degraded`), `saved_events` |
| A failure is a 503 with `Retry-After` | Guarantees | `refusals` |
| Recovery needs no operator | Operations | After each local fault, within 3 minutes: all nodes up, every etcd member voting, no missing copy, no degraded pool |
| Ingest resumes within 5 s; the library hides one server's failure | Targets | Measured |

Not checked here: the 4 h deadline at scale, `stale_policy = "refuse"`, history windows and retention, queue overflow,
backup and API key scopes. A pool probe reads the active user's own cluster as that user.

## The checker fails when it should

`tests/faults/test_faults.py` alters a recorded history, mostly in one response. `python -m benchmarks.fault_mutations`
breaks the product itself and runs two partitions:

| Mutation | Violations of the expected check |
| --- | --- |
| The writer drops one event from 2% of the batches | `saved_events`: 1 |
| Shard reads use the newest loaded version | `single_version`: 123 |
| A lease never expires | `monotonic_versions`: 168 |
| Lag is never reported | `pool`: 30 |
| `stale` is set 1 s late | `staleness`: 21 |
| Hiding does nothing | `hidden_items`: 7,832 |
| Servers ignore directives | `deleted_users`: 37 |

## Runs

`python -m benchmarks.faults` gives each of 3 storage nodes, 4 servers, 2 controllers and 2 workers its own network
namespace, tmpfs and libfaketime clock (etcd itself keeps the real one). Every role gets SIGKILL, SIGSTOP, full and
one-way partitions, empty, old, corrupt and full disks, and clock jumps of up to 10 h, for 1 to 18 s. There are also pairs
of faults, losses of the etcd majority, a kill of all nodes, and the loss of every disk but the storage nodes'. 40% of the
faults start when a version switch is announced. Runs 4 to 6 add signals to single processes, and partitions from the
storage nodes only. Each run split its faults over parallel clusters, on a shared machine.

| Run | Commit | Seeds | Faults | Result |
| --- | --- | --- | --- | --- |
| 1 | ec83a94 | 0-3 | about 45 | Two hangs and 3 pool violations: bugs 1 to 3. Stopped. |
| 2 | a3045a1 | 0-3 | 208 | 41 pool violations: bug 3, not yet fixed |
| 3 | b3e7e64 | 0-3 | 208 | No violation |
| 4 | 019a370 | 4-7 | 256 | No violation; ingest gaps above 5 s: bug 4 |
| 5 | 467b6d2 | 4-10 | 224 | No violation in 633,246 operations and 504 versions. Longest ingest gap after a single fault: 4.1 s. |
| 6 | 7020f30 | 11-17 | 63 | No violation. Longest gap: 4.1 s. |

**Separate machines** (13 virtual machines and a client, after bugs 1 to 3): 52 faults, 128,779 operations, 71 versions,
no violation. The first 46 came about every 10 s, without waiting for recovery: power cuts, kills, pauses, partitions,
empty disks and `date -s` by 7 h. Then came a 60 s pause of a server, the loss of the etcd majority, an old disk, a power
cut of all nodes (unsynced writes lost in every data directory), the destruction of 2 of the 5 storage nodes, and a power
cut of all the rest. Ingest stopped for 7.3 s and 9.9 s at the two power cuts. The wait for an absent storage node was
raised from 5 s to 30 s afterwards, which lengthens the second.

## Library latency while one server fails

`python -m benchmarks.client --seconds 60`, p99 in ms, one run each. No request failed.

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

## Open

Two extra faults, outside the benchmark, broke a promise. docs/guarantees.md states both as limits.

- A server that *starts* with its clock 10 h ahead takes the recent log for expired, and doesn't report it: 52 pool
  violations. An idle log looks the same to it. Comparing its clock with the graph ages that the controller records
  would reveal the error. Other roles, and a clock 10 h behind, gave none in one trial each.
- Random bytes written into a *running* server's mapped files reached a response, as invalid UTF-8. The benchmark
  corrupts only stopped nodes. Six such corruptions of a running storage node gave no violation.

## Wrong guesses

- The first pool check only asked whether the item was in the response. Once a version has read the event, the cluster's
  top items list it too, so bug 3 showed in just 3 responses. A tiny `cluster_weight` separates the two by score.
- For bug 3 we suspected the kernels, and rebuilt the exact version from the history. It answered correctly. The cause was
  the fault *two steps before* the violation.

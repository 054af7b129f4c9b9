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
backup and API key scopes. They have component tests. `tests/faults/test_faults.py` breaks each promise in a recorded
history, mostly in a single response, and requires the checker to notice.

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

## Wrong guesses

- The first pool check only asked whether the item was in the response. Once a version has read the event, the cluster's
  top items list it too, so bug 3 showed in just 3 responses. A tiny `cluster_weight` separates the two by score.
- For bug 3 we suspected the kernels, and rebuilt the exact version from the history. It answered correctly. The cause was
  the fault *two steps before* the violation.

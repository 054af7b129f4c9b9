# Followers and their promotion

## Problem

Release 0.5.1 has one cluster. Every release needs a full stop, the loss of a region needs a restore of the last backup, and graph
settings can't be compared on live traffic. A follower, which is a whole cluster that copies another's log, answers all three.
Nodes of different releases still never talk to each other: only one route and the segment formats must stay readable.

## The copy

**The primary sends stored blocks, and decodes nothing.** It reads the catalog after the follower's cursors, and returns the blocks of
the next segments. A segment or bundle above 32 MiB is sent by ranges of slots, so a cursor is an offset, an end offset and a slot. Rows
are selected by their offsets, so a merge or a move to the archive between two requests changes nothing.

**Offsets can't carry over.** They are etcd revisions, and cuts, tails and garbage collection compare them with the local revision. So a
copy is an ordinary commit. Three rules depend on offsets:

| Rule | Solution |
| --- | --- |
| The last hide or attribute wins | Each stream is copied in order. |
| A deletion removes the user's earlier events | Deletions are copied first. The follower keeps the tombstones with the primary's offsets in memory, and filters events by them, as a restore does. |
| A retraction names a range of offsets | Each copied event has a column with its offset on the primary, and the copied retraction names that column. |

Options for retractions that we rejected, without building them:

- One local commit per commit of the primary, and a table of offsets. The table grows by a million entries a day, and a catch-up reads merged
  segments, which hold thousands of offsets.
- Translating offsets to acknowledgement times. Concurrent commits share milliseconds, and their times are not in offset order.
- Retracting whole local commits, and copying their other events again. An undo then needs a mapping with several values.

The column also removes the order between retractions and events. So retractions, deletions and hides pass any backlog, and live events pass
imports on workers. Its name has the primary's cluster ID. A later follower keeps only the columns that some retraction names.
The price: a follower can't tell from a descriptor which segments a copied retraction covers, so its next build rereads the log.

One request's events become one Parquet segment, because packed blocks have one time for all rows. It is an unmerged segment, so tails, merges
and erasure needed no change. Until the first complete copy, the cluster has a restore's key: it publishes nothing, and archives at once.

**Polling, not long polling.** The follower dates a copy by the time at which it sent the request, on its own clock. That costs half a round trip
of the lag's budget, and makes the flags independent of the skew between two regions' clocks.

## Promotion

The plan was a promotion count in the high bits of a version. But `coengage recover` already jumps to the Unix time in microseconds, which
takes 51 of the 53 bits. A promotion now uses the same rule. The old primary counts up by one, so its publications need no freeze.

The plan also published the new version during the freeze. A publication replays the live state, which can take minutes, so it now comes first.

A freeze is a key with a lease of 5 s. If the follower dies, the primary resumes by itself. The handover replaces that key by a permanent one, on
the condition that it is still the freeze that preceded the follower's last complete copy. The follower accepts writes when a response shows the
handover, whatever it remembers, so no crash leaves the two in disagreement. Between the handover and the end of its reads, the old primary
flags them like a follower with a cut link.

A client that lists both clusters would read from whichever has the higher version, and could never return to the other. We considered a probe
before the first call, a range of versions for followers, and a second parameter of the client. A request header costs a single cluster
nothing, and covers the routes without a version.

## Measurements

On a busy machine, an event takes 0.1 µs to decode and 0.75 µs to encode as Parquet, so four threads encode the blocks.
At 463,000 events/s the follower's controller takes 0.62 to 0.72 cores. A request takes 0.11 to 0.19 s, of which 0.08 are the round trip, and its commits 0.05 to 0.15 s.

`benchmarks.follower --nodes 500000`, on 32 cores with a load average of 40 to 55. [Later runs](#on-an-idle-machine) had an idle machine.

| Shards | Hide: p50, maximum | `lag_seconds`: p50, maximum | Flagged: follower, primary | Flagged after the cut | Catch-up, cut | Promotion |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 0.33, 0.54 s | 0.30, 0.51 s | 0%, 0% | 0.79 s | 5.7, 8 s | Stopped before its end |
| 2 | 0.35, 1.15 s | 0.36, 0.90 s | 47%, 21% | 0.89 s | 1.8, 4 s | Stopped before its end |
| 4 | 0.39, 1.87 s | 0.35, 2.00 s | 39%, 26% | Already flagged | 5.4, 5 s | 41 s. No write failed, and the new log had exactly the 42.9M events. |
| 4 | 0.34, 1.81 s | 0.34, 0.59 s | 22%, 5% | 0.86 s | 5.1, 5 s | 27 s. A write failed after 10 s. |

With 2 shards, the servers were still replaying beside 231,000 events/s each when we stopped. Three earlier runs, at load averages of 60 to 105, had a median
`lag_seconds` of 0.6 to 1.9 s, and the primary flagged most of its own responses. Two of them had not caught up when we stopped.

The failed write's last refusal came from a relay of the old primary, although its servers should have refused it before any upload. Writes that match
the form of a connection's earlier write skipped that check. That is fixed, and no write failed in the two complete runs below, which are too few to exclude another cause.

### On an idle machine

`benchmarks.follower --seconds 20 --cut-seconds 8` at 169e31a9, with 4 shards, on an AMD EPYC with 32 vCPUs that ran nothing else. Its host had other tenants.

| vCPU wait | Hide: p50, maximum | `lag_seconds`: p50, maximum | Flagged after the cut | Catch-up | Promotion | Writes during it: p99, maximum | First copy of 8M events |
| --: | --- | --- | --- | --- | --- | --- | --- |
| 326 s | 0.32, 0.36 s | 0.24, 0.36 s | 0.83 s | 3.5 s | 38.8 s | 1.52, 2.28 s | 3.8 s |
| 39 s | 0.33, 0.37 s | 0.22, 0.39 s | 0.82 s | 3.1 s | 26.6 s | 0.80, 1.14 s | 4.6 s |

The runs had 63 and 60 hides. Neither cluster flagged a response before the cut, and the follower's controller took 0.38 cores. The new logs had exactly the 43.1M and 37.6M acknowledged events.

A run between these two, with 738 s of vCPU wait, reached our timeout of 220 s, and its output was lost. The complete runs took 201 and 189 s,
so it may only have been slower, but a hang is not excluded.

## Limits

- One process copies, so its rate bounds the first copy. It shares the controller's interpreter with the build scheduler.
- An import's part is at least one slot of a bundle. For the largest bundles that is a million events, for which hides wait. Responses are then flagged.
- A return of the primary to disk snapshots is detected only while its revision is below the follower's cursor.

# Deleting users

**Problem.** In 0.4.0 a deletion was an event row with the action in `event_type`, and removed the events up to its offset.
Independent checks found four faults:

- A repeated import restored all 13 events of a deleted user. So could a late retry.
- The ID stayed on all storage nodes forever, and the previous version's export files could still be downloaded.
- Every version load replayed every deletion. With 2M, a build of 12,000 events took 45.5 s instead of 2.9, and a restart 44.2 s instead of 4.9.
- Steady deletions rewrote the whole log continuously, at a duty cycle of 20%, with no deadline.

## The rule, and where it runs

An event survives a deletion only if both its offset and its timestamp are later. One function, `Tombstones.remove_deleted`,
applies that in builds, tailers, merges and `Recommender`.

| Option | Result |
| --- | --- |
| Filter at ingest | Not built. Every server would need all tombstones before it accepts an event, and a batch can still race a deletion. Readers must filter anyway. |
| Compare times only | Not built. An event with a future timestamp that precedes the deletion in the log would survive it. |
| Filter on reading, by offset and timestamp | Chosen. Ingest does nothing. A dropped event is on disk until its first merge. |

**The deletion's time.** The cluster clock gives bounds that can be seconds apart after a partition
([late-writes.md](late-writes.md)). The lower bound would let a retry through, and the upper bound would drop new events. We take
the server's own time, limited to the bounds. Events without a timestamp get the same estimate. Otherwise a server whose clock is
an hour behind would drop a returning user's events for an hour. Waiting for the clock in each request would queue requests
behind 3 s timeouts during an outage, so a writer refreshes it in the background.

**Old logs.** 0.4.0 acknowledged and served old-dated events that followed a deletion, and an upgrade must not drop them. The
column `is_legacy` exempts them from the timestamp comparison. A stored upgrade time would have depended on clocks.

## Matching events to hashed IDs

CPU-ns per event, with 36-byte IDs and 1M tombstones, in one run on a shared machine:

| Step | Batches of 5,000 | Of 250,000 |
| --- | --: | --: |
| Keyed BLAKE2b through `hashlib` | 1,082 | 1,035 |
| 32-bit fingerprint: the ID hash, seeded from the key | 34 | 32 |
| Binary search of the fingerprints | 234 | 248 |
| The same with sorted queries (chosen) | 97 | 55 |
| A bitmap before the search | 29 | 28 |

So a fingerprint selects candidates, and only those get the 128-bit hash. A fingerprint alone would delete other users' events.
A SipHash kernel would need no fingerprint, but is cryptography of our own. The bitmap is one more structure to size and merge,
for under 0.1 µs per event. We had expected the plain search to be negligible, but it more than doubled the log's part of a replay.

## Cost of past deletions

A subscription delivers only the deletions above its version's offset. A server keeps its shard's tombstones, 44 bytes each,
across versions. `python -m benchmarks.deletions` gives the CPU seconds of log reads for 1M events and two shards, in three runs:

| Deletions | Restart | Version load | Build with 64 partitions |
| --- | --- | --- | --- |
| None | 0.39, 0.18, 0.11 | 0.15, 0.48, 0.11 | 0.47, 0.45, 0.47 |
| 2M, in the minute before their merge | 0.76, 0.81, 0.88 | 0.14, 0.20, 0.17 | 4.54, 4.32, 4.75 |
| 2M, merged | 0.40, 0.29, 0.35 | 0.16, 0.17, 0.17 | 0.90, 0.95, 1.01 |
| The same with unsorted queries | 0.43, 0.44, 0.38 | 0.20, 0.25, 0.27 | 1.03, 1.09, 0.97 |

On the cluster of the problem statement, in one run on a busy machine, a build took 3.9 s with no deletions and 4.0 s with 2M, and a
restart 5.3 and 5.2 s. An earlier run, before the sorted queries and the new engine, gave 2.8 and 4.6 s, and 4.1 and 5.5 s. The server that had
received and applied the 2M deletions kept a resident set of 1,001 MiB instead of 625. Its tombstones explain 42 MiB; we did not trace the rest.

A reader could skip old tombstones until it meets an old timestamp, as merges do. On a server, one late event would then stall
the tail. In a build it would save 0.25 µs per deletion, and correctness would depend on the erasure's records. Neither was built.

## Erasure

A pass is paced by bytes, so that it ends after 80% of `log.erasure_period`. Its cursor is in etcd, because a leader that restarts
daily would otherwise never finish. Two periods of 14 days stay within a month. A fixed period would make a 1 MB log wait for weeks,
where 0.4.0 took 100 s, so the period shrinks to keep a rate of 100 kB/s. The schedule is tested by simulation up to 34 TB. That size needs
35 MB/s of rewrites, which we have not measured.

A server needs the clear ID to apply a deletion to a version that predates it, and a rollback can bring that version back. So the
ID is erased only once the current and the previous version both follow the deletion. The status counts a deletion as erased only
when every storage node's listing lacks the replaced files: a build's pin or an absent node keeps them after the catalog is clean.

## Segment format 3

A segment has one record type. Columns have names, and one table gives the value of a column that a block lacks, which already
serves `offset`, `acknowledged_at`, `backfill` and `is_legacy`. The descriptor is an array whose missing trailing fields take defaults.
So item attributes and retractions are new record types, and committed row totals are descriptor fields. An optional event field is a
column with a default, plus a descriptor field that says whether packed records have it. Compaction converts an old directive
segment to one segment of hides and one of deletions, in one transaction.

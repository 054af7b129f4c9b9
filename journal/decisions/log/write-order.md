# The order of writes

**Problem.** The guards of [late-writes.md](late-writes.md) rested on guesses: that a client which gives up closes its socket, that a
request arrives when it is read, and that a client's next write comes 0.3 s later. Independent tests broke each of them.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| The client waits 0.3 s before a retry | A proxy can deliver the first copy at any time, and events store no marker. |
| A client ID and a sequence number | Concurrent calls of one client would refuse each other, and each commit of live events would need a key per client. |
| Request IDs inside the conflict markers | Each commit would depend on all markers since its call began, so busy servers would fail each other's transactions. |
| One etcd key per request, which its client can cancel | Chosen. It needs no comparison of times, and live events don't pay for it. |

## The rules

| Rule | Where |
| --- | --- |
| A write is dated when it reached the host. | `roles/server/write_arrival.py` |
| A commit's batches are in that order. | `log/write/direct_queues.py` |
| A write follows no write of the same ID that certainly arrived later. | `log/write/conflict_check.py` |
| No event of a user is saved between their deletion's scan and its commit. | `log/write/deletion_locks.py` |
| A write ID is saved once, and never after its deadline or its cancellation. | `log/write/write_ids.py` |
| A client cancels the IDs of failed calls before its next write. | `client/write_order.py` |

The deadline is part of the ID, so that one range deletion expires the keys, and no copy outlives its key. It is on the cluster's
clock, which the client reads in the round trip that it already made to find a responsive server.

Between different clients, only the measured errors of the times remain ([journal-33](../../bugs/operations/writes-within-0.3-s.md)).

A deletion stores an upper bound of the time of its call or arrival, and its acknowledgement waits until that time has passed. So every
timestamp from after the acknowledgement is later, without any server's wall clock. A slow round trip would widen the bounds and
that wait, so each node's sample is narrowed by its previous one.

## Cost

Median milliseconds of 40 sequential calls with one row, on two servers. Both releases ran alternately three times, on a machine
with 32 cores and a load average of about 50, so each round trip was slow.

| Call | 0.5.0 | With these rules |
| --- | --- | --- |
| A live event with a timestamp | 30.5, 29.3, 31.5 | 34.6, 35.9, 29.8 |
| A live event without one | 30.9, 27.5, 25.1 | 46.1, 36.8, 29.4 |
| Backfill | 39.8, 27.9, 27.6 | 46.6, 39.0, 37.4 |
| A hide | 35.8, 26.8, 30.8 | 40.5, 41.0, 34.3 |
| A deletion, which also reads the catalog | 37.0, 34.8, 32.7 | 87.3, 95.1, 102.5 |

Throughput, and deletions from a large log, were not measured.

# A stalled write after a deletion

**Problem.** `send_events` hedges, succeeds on the second server and returns. `delete_users` succeeds. Then the first
server resumes and commits its copy, and the user is back. The client saw two successes, so this is a wrong result, and
not just an unknown outcome. A stalled hide could likewise undo an unhide, and a stalled deletion remove newer events.
Deadlines in the server bounded it, but not for a transaction that had been sent.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A deletion also removes later events with earlier timestamps | It drops acknowledged events by a client's clock. |
| A deletion waits until all earlier writes have timed out | It takes 10 s, or 60 s with backfill. |
| A deletion ends all writers' epochs | Frequent deletions would starve a slow log. |
| The client names its abandoned writes | Deletions usually come from another process. |
| A fence by time, with a comparison of IDs | Chosen. |

A commit of directives stores the hashes of its IDs under its time ([cluster-clock.md](../storage/cluster-clock.md)). Every commit
has one more condition: no such key since the arrival of its oldest batch. If that fails, the writer reads the new keys.
It repeats the transaction, without a new upload, unless they share an ID with the batch. So a commit costs more only
while a directive overlaps it, and a wrong decision costs a 503, never an event.

A directive within 0.3 s of the batch's arrival refuses nothing. Otherwise deleting an active user would often fail the
whole group that is waiting for the commit interval. The client hedges after 0.4 s at the earliest.

Without the condition, six of the seven cases in tests/log/test_fence.py fail. The seventh checks that other IDs pass.
We did not measure the condition's cost in etcd.

`/v1/explain` named hidden items among the seeds, although hiding promises to remove an item from all responses. It now
omits them. They still count as seeds, so that an explanation lists the same items as the response.

## A bug in the first version

The fault checker restored a deleted user once in 360 faults. We took a batch's arrival from the clock's *upper* bound,
assuming that the bounds are a few milliseconds apart. Right after a partition, the clock's round trip takes seconds, so
the arrival fell after the fence. It now uses the lower bound. The checker's campaign of partitions gave 13 violations
before that change and none after it.

## Events no longer need the check

The first option in the table won after all: the check could not recognize a retry from another process, or a repeated
import ([user-deletion.md](user-deletion.md)). A stalled batch is now committed, and its deleted users' events are dropped
by their timestamps. A server dates an event without a timestamp by the request's arrival, not by its decoding. This removed
one condition from every commit of events, the arrival time from the relay's protocol, and the 503 for all other users of a
stalled group. The cost: a stalled event whose client's clock was ahead of the deletion now counts.

Hides and deletions keep the check, now in `log/write/conflict_check.py`. Its markers held the unkeyed hashes of deleted IDs,
which are invertible for IDs of up to 8 bytes, until the next hide or deletion. They now derive from the keyed hashes.

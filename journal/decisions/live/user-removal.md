# Removing a deleted user from the live state

Superseded by [changed words](changed-words.md), in which a deletion is local to its shard.

Since [short history rows](../memory/short-history-rows.md), a deletion subtracts only live events from the counters.

## Problem

A deletion was undone in structures that were built for other purposes. The trending counter, which is sampled, shared between items and
loaded only for some, also decided whether an item still had a user. The removals came from a truncated history. And after a failover,
one replica's removals were applied to another replica's engagements. The files that link to this one have the symptoms.

## Design

| Question | Answered by |
| --- | --- |
| What did the user do? | The user's shard: the history with its appendix, and all blocks of live events. |
| Does the item still have a user in the version? | Its degree, against a count of removals on each server. |
| Does it still have a live user? | Each shard counts its events by item, and marks the first and the removal of the last. Sampling keeps those marks, and a server counts the shards. |
| What stays in its counter? | The version's part is stored apart. A removal from one part never takes from the other, and an item without live users gets exactly the version's part. |
| Do these removals match the applied engagements? | A checksum of the shard's activities at each offset, in which a removal cancels its engagement. |

A frame has the sender's checksum at the subscriber's offset. If that differs from the one that the subscriber has reached, the subscriber
sets `pool_degraded`, clears its pool, queues and counters, and applies all shards' activities again. It reads no log for that, and keeps
its users, hides and attributes. One comparison covers skipped events, merged deletions, unknown types and dropped events.

### Bulk deletions

Over 20,000 removals in a frame go to a backlog, which a server applies in steps between other writes. Until it is empty, the pool's time stands
still, so responses get `pool_degraded` after `serving.pool_max_lag`. Removals keep their order, because the last of an item resets its counter.
A later engagement counts at once: it raises the item's shard count before a removal lowers it. Only the queue entries of a user who returns
wait in the backlog, because the removal would take them too. Beyond 256 steps, about 160 MB, or when memory is short, frames wait again.

## Rejected

- A record of each user's effects on every server would need no sender's help, but holds all shards' events on each.
- A rebuild after every failover, or at the first deletion after one, is simpler. But it degrades nearly all servers in each step of a rolling restart.
- Times and levels are not in the checksum. They differ between healthy replicas, which clamp times by their own reads and replay different windows.
- Counting live users on the receiver fails with sampled activities: it blocks items whose engagement was sampled out.

## Limits

- On a graph of 0.5.0, the share of a deleted user in the version's counts is [an estimate](../../bugs/live/deleted-repeat-users-end-trends.md) until the next build.
- Where counts are sampled, or items share counters, the counts after a removal are estimates too. Which items are served is exact.
- Subtractions leave rounding errors while the item has other users. [Large ones](../../bugs/live/bulk-deletion-rounding-errors.md) set the flag.
- A removal costs time in proportion to the user's events.

## Test

`test_responses_equal_those_of_a_log_without_the_deleted_users` in tests/server/test_user_removal.py runs four feeds through seeded random events,
deletions, merges, restarts, failovers and pauses. It compares every server with the plain reference on a graph and a log that never had
the deleted users.

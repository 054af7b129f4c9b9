# Item queues, and the influence of new accounts

Since [changed words](changed-words.md), the hash first selects a stripe of the cells, and a deletion restores no entry.

**Problem.** An item had no neighbors until the next build. On globo, where an article lives for hours, the queues add
2.8 points of recall@20 after tuned trending ([replay-tuning.md](../ranking/replay-tuning.md)).

## Design

A ring buffer per item would depend on the order in which the shards' activities reach a server, so servers and shard
counts would disagree. Instead, the user's hash picks a cell, and the entry with the highest time and owner wins. That is
commutative and idempotent, needs no cursor, limits one user to three cells, and lets a deletion find its cells directly.
Collisions lose entries, which makes a busy queue a sample of recent users. One dependence remains: an entry that a
since deleted user evicted doesn't return, whereas a server that skipped that user's events still has it.

An activity carries two previous items, which makes it 32 bytes. Applying an event went from 1.9 to 2.5 µs in
`benchmarks.engine` (one short run, first page faults included), and reading three queues takes 0.6 µs.

| Variant, recall@20 / recall@200 | Result | Kept |
| --- | --- | --- |
| 256 instead of 128 cells | globo 69.3 / 90.4 to 69.8 / 90.5 | no: twice the reads for every log |
| Start a version's queues with the last 60,000 events instead of the last 15 minutes | globo +0.2, rees46 +0.1, deskdrop -0.1, kuairand -0.2 at @20 | no, so queues are not remapped at a switch |
| Normalize a light queue as 8 entries | The default weight cost kuairand about 1.7 points before tuning: one entry outranked the graph | no, 32 |

## Influence

In release 0.4.0, 20 new accounts put an item into every list. Live events can't earn influence, because a script sends 16 of them
in a second. Only the history in the served version does, relative to the length that the build calls established. So a
log of anonymous sessions is not dampened. A trending item also needs a count of 0.5, which 20 new accounts' clicks don't reach.
`benchmarks.influence` measures the result.

Open: a build counts every user but a bot fully in the trending counts that it hands to the next version. The
established length is only known after the stage that sums them.

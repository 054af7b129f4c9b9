# A fixed ring of events, and writer threads

**Problem.** One Python thread per server applied every event, so all responses were degraded from about 1.4M events/s, and a replay did 0.64M.
Events went to an arena that grew until a budget dropped the newest ones. In both long runs on separate machines that state had not recovered at the end.
After a rollback, the rolled-back events could fill it, and later ones were neither served nor built (limits1-4).

**Choice.** A version [divides its live memory once](../../../docs/memory.md#live-state). Events and new users share 16 rings, each with one writer thread at a time.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| One ring, or one per partition of the users? | 16, by the low bits of the hash. They need no atomic operation, and the state is the same for any thread count. | One ring: a thread would overwrite a block that another is searching, unless rounds reserve space. The price is that one flooding user wraps a sixteenth. Partitions by slot: a shard of ten has under two stripes. |
| Positions | 64-bit byte counts, which are never reused | 32-bit block numbers overflow after 9 hours at 500,000 events/s. |
| Blocks | Capacities double from 4 to 128, as before | The prototype's blocks of 8 events: a user with 10,000 events would take 1,250 dependent reads instead of 84. |
| Users that the version lacks | Nodes in the ring, chained from the newest. A node is copied forward when it gets old. | A table of their own would fill, and drop every later user. Hashes instead of IDs would let one user get another's events. |
| Which of those users lost all events? | A 64-bit Bloom filter per bucket, which errs toward the flag | Exactness needs unbounded memory. Flagging every unknown user after a wrap would flag all anonymous requests. |
| Keys of new items | Never reused. A full table drops events, with the flag. | A ring of IDs: queues, counters, hidden bits, attribute cells and cached lists all hold keys, and a stale one would name another item. |
| When is a build requested? | At three quarters of a ring, counted from the first event that the graph lacks | Counting all allocations: the replayed pool window would request builds that free nothing. |

A reader copies a block and then checks its position against the ring's bound, so a paused process never returns overwritten events.
Each block has the position of its list's first block, which makes the flag one comparison.

A chunk passes three steps. Threads find the items for ranges of rows, while the previous chunk is still written. One thread gives new items their keys,
so that keys don't depend on timing. Then each thread scans one byte per row, and applies its partitions' rows. Activities stay in row order.

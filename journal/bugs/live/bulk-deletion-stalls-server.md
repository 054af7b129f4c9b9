# history-3, serving-11: a bulk deletion after a reconnection stalled a healthy server

**Found by** independent model-run tests of the core under faults (history-3) and of the servers (serving-11).

**Symptom.** After 100,000 to 200,000 deletions during a peer's pause or restart, a healthy server applied no hide or event for 24 to 59 s.

**Cause.** After any reconnection, the subscriber searched all 65,536 item queues for each deleted user, under the write lock.

**Fix.** The search is deleted. Equal checksums show that the sender's removals suffice. See [the design](../../decisions/live/user-removal.md).

**Cost.** See history-9.

**Test.** `test_removals_after_a_reconnection_touch_only_their_items` in tests/server/test_user_removal.py. It checks what is touched, not the time.

**Second fix.** In the two original cases, the hide then took 0.2 s and the flag lasted 2 s. But hides and events still waited while a server applied
the removals before them. Prefetching the queue cells gained a tenth, and was dropped. Now a frame with over 20,000 removals puts them in
[a backlog](../../decisions/live/user-removal.md#bulk-deletions), which later records overtake. One run each, on two shards and a graph of 9M events, with a load average of
50 to 110 on 32 cores:

| Deleted users, of 150 events each | Hide, before / after | Event in trending | End of `pool_degraded` |
| --- | --- | --- | --- |
| 10,000 | 2.7 / 0.3 s | 2.7 / 0.4 s | 3.0 / 3.0 s |
| 10,000 more | 1.7 / 0.6 s | 1.7 / 0.5 s | 2.0 / 3.2 s |
| 30,000, in three concurrent requests | 1.5 / 1.5 s | 6.1 / 1.4 s | 6.4 / 11.1 s |

So the flag can last longer: each step passes over the rings of evicted entries. The tests are in tests/server/test_bulk_removal.py. They replace an expected
failure that blocked a write forever and required a hide beside it, which the single writer rules out.

**Still open.** The users' own shard lists their removals before it reads on, because a frame must have all activities up to its offset. Those are the
remaining delays above. `test_hide_does_not_wait_until_the_removals_are_listed` is the expected failure.

**Third review.** No safe fix was found, and none was implemented. These designs were rejected on paper:

- Listing in the background doesn't release the events. Trending and the queues get them only through frames, and an offset's checksum and
  `ONLY_OF_SHARD` marks depend on all earlier removals.
- Logging the removals under a later offset would release them, but each replica would choose its own. A subscriber that fails over between
  the two offsets would see unequal checksums, and rebuild with the flag for longer than this delay.
- A second reader for hides needs a second writer, or the listing in slices beside concurrent calls of `apply_chunk`, whose admission and ordering assume one caller.
  Events would still wait, and responses would still have the flag.

# memory5-1: one invalid request failed the others of its forwarded batch

Found by an independent model-run test of the servers' memory (memory5-1).

**Symptom.** While a server forwarded its reads for lack of memory, one client's misspelled attribute gave other clients 38 responses with 503 during a build.
That client got 503 instead of 400, on all routes.

**Cause.** The peer refused the whole batch. The forwarding server then removed misspelled requests by its own version's attributes, but it had no version.
A batch of large requests that together exceeded 32 MiB was refused as a whole too.

**Fix.** The peer answers each request of a batch, and the forwarding server's own check is gone. A batch over the limit is sent in halves.
On the other routes, a server without a version passes on the peer's 400, 413 or 415.

**Cost.** The peer routes a batch with an invalid request twice. Its reply has one more optional field.

**Test.** tests/server/test_forwarded_errors.py.

## A 503 at a switch

The same test once saw a 503 at a rollback's switch. It did not recur in 6 switches. With the servers' main processes paused for 60 ms at a time,
3 of 5 switches had one or two, in 34,315 reads.

**Cause.** A forwarded read waited for the switch on a peer that had refused the new version too. That peer answered 503, which ended the forwarding.

**Fix.** The peer answers 421, as if it had been forwarding when the read arrived, and the sender tries another one. Such answers no longer count toward the three attempts,
because one replica of every shard can give them at once. With the same pauses, 8 switches then had no 503 in 55,311 reads.

**Test.** `test_read_leaves_a_peer_that_loses_its_version_at_a_switch`.

# backlog-2: the removal backlog ignored the available memory

Found by a model-run review of [the backlog](../../decisions/live/user-removal.md#bulk-deletions).

**Symptom.** A feed with only its margin available deferred all removals. The backlog can take 160 MB, and the margin for deletions is 64 MiB.
No real server was run under a memory limit for this.

**Cause.** Deletions always apply, so nothing checked the memory of their copies in the backlog.

**Fix.** The backlog grows only while its maximum size and the loading margin are available. Otherwise frames wait for the removals.
Adding it to the version's total was rejected: that lowers the limit on events, so a deletion could make a server drop them.

**Cost.** With under 284 MiB available, hides and events wait for a bulk deletion, with `pool_degraded` beyond 1 s.

**Test.** `test_backlog_does_not_grow_into_the_memory_margin` in tests/server/test_bulk_removal.py.

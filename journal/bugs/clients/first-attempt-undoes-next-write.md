# A first attempt undid its client's next write

**Found by.** An independent model-run test of the clients and proxies (clients-18).

**Symptom.** After a connection closed, 8 of 100 items kept an old price, although both calls had succeeded.

**Cause.** The client retried at once, while the first copy waited for a commit. The next write arrived within 0.3 s, so it
counted as concurrent.

**Fix.** All attempts of a call have one write ID, and a commit requires that its IDs are unused
([write-order.md](../../decisions/log/write-order.md)).

**Cost.** A read of the time replaces the health check before a write. There is one etcd key per request for about 4
minutes.

**Test.** `test_first_attempt_does_not_undo_the_next_upsert` in tests/server/test_write_order.py.

**Other attempts.** The original script passed once on the unfixed code, because it depends on timing. The test has a proxy hold
the first copy instead.

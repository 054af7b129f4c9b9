# An unhide that had timed out undid a later hide

**Found by.** An independent model-run test of the clients and proxies (clients-7).

**Symptom.** The item was served again if the client's process had forked, or behind HAProxy.

**Cause.** The only guard was that the client had closed its connection. A child process or a proxy kept it open.

**Fix.** The write is dated by its arrival at the host (storage-5), so the later hide refuses it. A Python client's write ID also
has its call's deadline, after which no commit starts ([write-order.md](../../decisions/log/write-order.md)).

**Cost.** None beyond those fixes.

**Test.** `test_unhide_in_a_paused_server_does_not_undo_a_later_hide` and `test_malformed_or_expired_write_id_is_refused` in
tests/server/test_write_order.py.

**Other attempts.** `option abortonclose` and a `shutdown` before the close were suggested. Neither is needed once no guard
depends on the close.

# The printed retraction missed a late copy of an import

**Found by.** An independent model-run test of the clients and proxies (clients-12).

**Symptom.** 98,059 of 1,500,000 events stayed in the graph after a server was paused during the import.

**Cause.** The paused server saved a hedged batch's first copy above the last acknowledged offset.

**Fix.** Each backfill batch has a write ID, so only the acknowledged copy is saved. Closing a client cancels the batches of a
failed import ([write-order.md](../../decisions/log/write-order.md)).

**Cost.** One more round trip per batch.

**Test.** `test_import_has_no_copy_above_its_offset` in tests/server/test_write_order.py.

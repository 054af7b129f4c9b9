# A paused server dated a write when it resumed

**Found by.** An independent model-run test of the storage layer (storage-5).

**Symptom.** 6 of 6 writes that waited in a paused server's socket replaced ones that were acknowledged 3 s later.

**Cause.** `received_at` was the time at which a process read the request.

**Fix.** It is the kernel's time of the last received data. A body over 32 KiB may have waited for the receive buffer, so that its
last bytes arrive only after the pause. For conflicts, it counts from the start of the process's stall.

**Cost.** One `getsockopt` per write, and a timer of 10 Hz per request process. A write that has waited in a socket for over 10 s
gets 503.

**Test.** `test_upsert_in_a_paused_server_does_not_undo_a_later_one` in tests/server/test_write_order.py, with both body sizes.

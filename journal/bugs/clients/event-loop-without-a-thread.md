# A `Client` could wait for an event loop without a thread

Found by an independent model-run test of the clients and connectors (connectors5-2).

**Symptom.** After a signal interrupted a process's first call, or one failure to start a thread under `RLIMIT_AS`, all later calls blocked.
So did a child that was forked in `on_progress` and then raised an exception.

**Cause.** The loop was stored before its thread started. The child kept waiting for its parent's loop.

**Fix.** The thread starts first, and the child raises `CoengageError`. Then 532 of 532 processes with a timer signal in their first 2.5 ms completed their next call.

**Cost.** One `getpid` per callback or chunk. An interrupted start can leave one idle thread.

**Test.** tests/api/test_client_liveness.py: `test_call_without_a_background_thread_ends`.

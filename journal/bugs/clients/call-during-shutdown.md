# A call during interpreter shutdown kept the process from exiting

Found by an independent model-run test of the clients and connectors (connectors5-1).

**Symptom.** A program never exited if a `__del__` closed its `Client`, or if a suspended generator was inside `with Client(...)`. Release 0.5.0 did the same.

**Cause.** Python finalizes those objects after it has stopped daemon threads, so the call waited for an event loop that no longer ran.

**Fix.** During finalization, `close` returns at once, and other calls raise `CoengageError`. Calls from `atexit` handlers still work.

**Cost.** Such a `close` cancels no failed write. Its write ID expires at its deadline.

**Test.** tests/api/test_client_liveness.py: `test_call_without_a_background_thread_ends`.

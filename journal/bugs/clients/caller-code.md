# A generator or callback blocked every Client

Found by an independent model-run test of the clients and connectors (clients-4).

**Symptom.** A call never returned if its generator or `on_progress` used a Client.

**Cause.** They ran on the only event loop thread, and waited for it.

**Fix.** ID iterables are consumed before the call. The waiting thread itself advances record iterators and runs callbacks. A
call on the loop's thread raises.

**Cost.** An upload's error is raised only when a blocked generator yields.

**Test.** tests/api/test_client_liveness.py: `test_generators_and_callbacks_run_in_the_callers_thread`.

**Rejected.** A worker thread for callbacks: database cursors and GUI objects belong to the caller's thread.

# AsyncClient leaked a socket per event loop

Found by an independent model-run test of the clients and connectors (clients-5).

**Symptom.** Call 1,013 failed with `Too many open files`.

**Cause.** Each loop's pool was kept forever.

**Fix.** A new loop's first call, and `close`, close the sockets of closed loops.

**Cost.** None.

**Test.** tests/api/test_client_liveness.py: `test_closed_event_loops_leave_no_sockets`.

**Rejected.** A task per pool that closes it when `asyncio.run` cancels it: a program that awaits all tasks would never end.

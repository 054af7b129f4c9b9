# A Client failed once the main thread had ended

Found by an independent model-run test of the clients and connectors (clients-8).

**Symptom.** Timeouts, and `RuntimeError` from writes.

**Cause.** Name resolution and `asyncio.to_thread` use an executor that then refuses work. pandas can't even import that
executor's module then, which only the new test showed.

**Fix.** The client starts plain threads, resolves names itself, and imports that module early.

**Cost.** One new thread per batch of a file, and per connection to a host name.

**Test.** tests/api/test_client_liveness.py: `test_client_works_in_any_state_of_the_process`.

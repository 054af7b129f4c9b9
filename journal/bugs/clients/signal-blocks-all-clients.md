# A signal handler's exception could block every `Client` of a process

Found by an independent model-run test of the clients and connectors (connectors4-5).

**Symptom.** With a timer that raised `KeyboardInterrupt` within 0.5 ms of each `recommend`, all further calls blocked after 312 and 1,396 calls.
An interrupted upsert could raise `InvalidStateError`. It showed in a stress test of the fix of connectors4-3, and then without that fix.

**Cause.** The caller's thread used `concurrent.futures.Future`. An exception in its `Condition.__enter__` leaves the lock held, and the
shared event loop then waits for it.

**Fix.** The caller's thread uses only `SimpleQueue` and `call_soon_threadsafe`. Seven runs of about 20,000 calls then ended.

**Cost.** None was measured: an empty call took 111 to 139 µs before, and 96 to 121 µs after, on a busy machine.
A retest alternated nine runs of each commit, at a load average of 30. The client's CPU time per call, as the minimum and the median,
was 70 and 133 µs before and 52 and 66 µs after for an empty call, and 340 and 494 µs before and 317 and 399 µs after for `recommend`
with 20 candidates. The runs varied by a factor of two, so this shows no cost, but no certain gain.

**Test.** tests/api/test_client_liveness.py: `test_interruption_at_any_instruction_blocks_no_later_call`.

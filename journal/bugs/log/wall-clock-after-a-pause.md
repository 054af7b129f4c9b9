# After a pause, a server dated events by its own clock

**Found by.** An independent model-run test of the storage layer (storage-3).

**Symptom.** After 16 s without a synchronization, a server whose clock was an hour behind dropped a returning user's event (3 of
3).

**Cause.** `estimate_time` fell back to the wall clock, so that no request waited for the storage nodes.

**Fix.** That method is gone. The request waits for a synchronization, which all waiting requests share.

**Cost.** One round trip to the storage nodes for the first writes after such a pause.

**Test.** `test_server_with_a_wrong_clock_keeps_a_returning_users_event_after_a_pause` in tests/log/test_future_timestamps.py.

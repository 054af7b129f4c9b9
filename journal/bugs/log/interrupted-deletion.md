# An interrupted deletion erased its client's next event

Report ID: ordering2-1.

**Found by.** A lead of an independent model-run test of the write path (writes1-6), reproduced with a delaying proxy.

**Symptom.** `delete_users` failed before its timeout, while a proxy held the request. The caller then dated an event by its own clock.
The deletion was saved before `send_events` cancelled it, and the event was acknowledged and dropped.

**Cause.** A deletion had the time of its commit, which can follow the end of its call.

**Fix.** It has the time of its call's start, which the Python clients send as `Coengage-Call-Time`, or else that of its arrival. It lists
the events with later timestamps that were saved before it, as it does for future ones.

**Cost.** A header. A deletion reads the newest segments more often. Its written rows have their own `acknowledged_at`.

**Test.** `test_failed_deletion_does_not_erase_the_next_event_with_the_callers_timestamp` in tests/server/test_write_order.py.

**Other attempts.** Rejected on paper: a cancellation before the call raises can itself fail, or be interrupted.

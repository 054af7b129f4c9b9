# core1-3: a retry counted again if the client's clock was ahead

**Found by** an independent model-run test of the core (core1-3).

**Symptom.** Events with timestamps 5 s ahead were sent again after a build. An item with 42 users overtook one with 50, without a flag.

**Cause.** The history had the time of the first acknowledgement, and the retry was clipped to its own, later one.

**Fix.** The [fingerprints](../live/distinct-event-taken-for-retry.md) use the timestamp as it was sent.

**Cost.** None beyond those.

**Test.** `test_copy_of_a_stored_event_is_a_retry` in tests/api/test_event_identity.py repeats an event with a future timestamp.

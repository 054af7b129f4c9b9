# removal6-1: a deletion subtracted events that a shared counter no longer had

Found by a model-run review of the bounds of [removal5-1](flag-outlasts-count-error.md).

**Symptom.** In a `Recommender` with 256 counters, an item lost its counter, and took it back with 5 new users. When its 10 earlier users were deleted, it left the trending list without a flag.
With the real sizes, that takes over a million new items or 8 million items, and was not run.

**Cause.** A takeover starts the count at 0, but removals subtracted all events of the item.

**Fix.** A removal skips a shared counter whose oldest event is over a second newer than the removed one.

**Still open.** A removed event is still subtracted if it is no older than that, as after a backdated event. A removal has only its event's timestamp, and no order relative to the takeover.
A flag for each removal from a shared counter was rejected on paper, because nearly every deletion would set it in such a catalog.

**Cost.** A comparison per live removal.

**Test.** `test_deletion_subtracts_no_event_that_precedes_the_takeover_of_a_counter` in tests/api/test_inexact_counts.py. Its second case is the expected failure.

**Wrong guess.** That a takeover ends the flag too early. It discards the inexact count itself.

**Since [changed words](../../decisions/live/changed-words.md)** this is fixed at its cause, and its test is no longer an expected failure.

# history-3, serving-11: a bulk deletion after a reconnection stalled a healthy server

**Found by** independent model-run tests of the core under faults (history-3) and of the servers (serving-11).

**Symptom.** After 100,000 to 200,000 deletions during a peer's pause or restart, a healthy server applied no hide or event for 24 to 59 s.

**Cause.** After any reconnection, the subscriber searched all 65,536 item queues for each deleted user, under the write lock.

**Fix.** The search is deleted. Equal checksums show that the sender's removals suffice. See [the design](user-removal.md).

**Cost.** See history-9.

**Test.** `test_removals_after_a_reconnection_touch_only_their_items` in tests/server/test_user_removal.py. It checks what is touched, not the time.

**Still open.** In the two original cases, the hide now took 0.2 s and the flag lasted 2 s. But a hide still waits for the removals before it.
10,000 users with 1.5M events took 2.1 and 2.2 CPU-seconds in a `Recommender`, and 1.3 in release 0.5.0, on a busy machine.
Prefetching the queue cells and skipping negligible subtractions gave 1.9, and was dropped. Applying removals beside later records needs
them apart from the activities' order by offset, which was not tried. `test_hide_does_not_wait_for_removals` is the expected failure.

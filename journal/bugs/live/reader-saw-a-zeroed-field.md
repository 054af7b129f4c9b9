# A request could read the live clock as 0

**Found by** one failure of `test_rebuild_skips_tuning_and_serves_the_same_candidates` on a loaded machine (clock-1). Release 0.5.0 has the same code.

**Symptom.** One of 20 users got another ranking, without a flag. The two versions' lists were equal, and so were their later responses.
On real clusters with two cores each, 1 of 9,956 batches had such a response.

**Cause.** A server's main process sets shared fields with `struct.pack_into`, which zeroes its target before it writes. A request process
that read `now_ms` in between took all events for current ones. Our first guesses, a boundary of an event's age and state that leaks
between the requests of a batch, were wrong.

**Fix.** `Struct` packs a scalar first, and then copies its bytes. That covers every shared scalar that Python assigns. Arrays and references are
addresses, so no other process reads them.

**Cost.** One temporary bytes object per assignment. It was not timed by itself.

**Test.** `test_assignment_never_exposes_a_zeroed_field`. With a patched server that repeats the assignment 3,000 times, 13 of 3,122 batches
differed before the fix, and 0 of 2,742 after it. None had exactly the ranking of the first failure.

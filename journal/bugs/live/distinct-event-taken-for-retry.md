# serving-7, journal-31: a distinct live event was ignored as a retry

**Found by** an independent model-run test of the servers (serving-7), after a review of this journal (journal-31).

**Symptom.** The version had a view of an item and an old purchase. A new purchase, 2 s older than the view, changed no score until the
next build, and no response had the flag. With more than 8 types, even a first purchase was ignored.

**Cause.** A history had only each pair's newest second and a bit per type. The writer took any event of such a type, up to that
second, for a copy.

**Fix.** Format version 5 of the serving files appends a 32-bit fingerprint of each engagement to its user's history. A live event
is a retry only if its fingerprint is there. Only the writer reads them, and only for an item that the history has.

**Rejected.** Taking only an event of the stored second for a retry needs no new format, but errs both ways: it ignores a second click within that
second, and counts the older events of a retried batch twice. It remains the rule for graphs of 0.5.0, which have nothing better.
Fingerprints only for pairs with several events would be smaller, but also ignore that second click.

**Cost.** 4 bytes per event and 4 per user in the servers' memory, where the planner had 5.9 and 126 for these files.
For the reference load with 90 days of history, the plan grows from 54 to 72 servers, and with 24 hours from 27 to 30. The writer hashes each item ID once more.
A distinct event is still ignored with a probability of the user's event count over 2^32.

**Test.** `test_only_a_copy_of_a_stored_event_is_a_retry` and `test_late_event_counts_on_a_graph_of_release_0_5_0` in
tests/api/test_event_identity.py. Both failed before. Release 0.5.0's code wrote tests/retrieval/serving_files_v4.

**Since format version 7.** Only future timestamps have fingerprints, and a late event of a stored type adds no strength until the next build.
See [Short history rows](../../decisions/memory/short-history-rows.md).

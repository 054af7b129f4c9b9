# answers-2: a catalog without events filled the live memory permanently

**Found by** an independent model-run test of the responses (answers-2).

**Symptom.** With `live_memory = "64MiB"` and 1.5M registered items, a filter returned none of 50 matching items without the flag, and every
version dropped all live events. With 800,000 items, an idle cluster ran 6 builds a minute.

**Cause.** Every version interns the registered and hidden IDs that its graph lacks, and they shared the events' arena. A refused ID set no flag.

**Fix.** Item IDs have their own arena, of at least 8 GiB of addresses. Only IDs that an event after the log cut added count toward
`serving.live_memory`. An upsert that the machine's memory or that arena refuses sets the flag.

**Cost.** `serving.live_memory` no longer bounds a catalog's IDs; the server's memory does.

**Test.** `test_catalog_without_events_leaves_the_memory_for_events` and `test_upsert_whose_id_does_not_fit_flags_its_attribute` in
tests/retrieval/test_live_state_size.py. Both fail with the fix reverted.

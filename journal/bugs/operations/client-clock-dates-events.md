# A client's slow clock erased a returning user's events

**Found by.** A model's review of the journal (journal-4).

**Symptom.** With the client's clock an hour behind, an event without a timestamp that followed its user's deletion was
acknowledged and dropped.

**Cause.** The Python clients set missing timestamps by their own clock.

**Fix.** They read the cluster's time from `/v1/time`, once per call.

**Cost.** One more round trip for a call with an event that has no timestamp. `coengage-client` can't tell that, and makes it for
every live call.

**Test.** `test_client_dates_events_by_the_clusters_clock` in tests/server/test_write_order.py.

**Other attempts.** A cached offset would save the round trip, but is wrong by up to one round trip, which can be long.

# `%Z` read a local time as UTC

Found by an independent model-run test of the clients and connectors (connectors1-6).

**Symptom.** `10:00:00 JST` was saved as 10:00 UTC on a machine in that zone.

**Cause.** `strptime` accepts the local zone's names, but returns a time without an offset.

**Fix.** Without `%z`, only UTC and GMT are accepted.

**Cost.** Such files need an offset.

**Test.** tests/events/test_exact_events.py: `test_name_of_the_local_zone_is_not_read_as_utc`.

# A pattern omitted the directories that could not be listed

Found by an independent model-run test of the clients and connectors (connectors1-7).

**Symptom.** After an S3 outage of 8 s, 19 of 20 partitions were imported, with exit code 0.

**Cause.** fsspec's `glob` treats a listing error as an empty directory.

**Fix.** Every error but a missing directory fails the import.

**Cost.** None.

**Test.** tests/events/test_exact_events.py: `test_failed_listing_fails_a_pattern`.

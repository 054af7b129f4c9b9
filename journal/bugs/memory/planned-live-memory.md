# The planner counted the live state of release 0.5.0

**Found by** a model-run review of the fixes for retries and deletions.

**Symptom.** `coengage plan` underestimated servers. For 2B items, two versions' new counts alone take up to 24 GB.

**Cause.** A live event grew from 17 to 20 bytes. An item got 6 bytes of reference counts, and a shard's user 8 for the activity of read events.
The model is fitted to earlier runs, and the default replication budget also lacked the items' bytes.

**Fix.** The model scales its events by the record's size, and adds the other two from their layout. This is derived; the runs were not repeated.
The activity log, of at most a sixteenth of the memory per version plus a sample, is still left to the planner's slack of 20%.

**Cost.** The reference plan has 87 servers instead of 72.

**Test.** tests/api/test_planned_live_memory.py.

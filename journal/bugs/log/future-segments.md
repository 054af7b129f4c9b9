# One fast storage clock stopped archiving and expiry

**Found by.** An independent model-run test of durability under disk and archive faults (durability-2).

**Symptom.** After 20 s with one node down and one clock a year ahead, 0 of 6,450 rows were archived, and no event expired.

**Cause.** The tie of history-7 dated segments in the future. The archiver stops at the first live segment that a replay may need.

**Fix.** history-7 prevents new ones. Once after the upgrade, the controller gives each descriptor that is over a minute ahead the
current time. The rows keep their times, so that no retraction changes its events. Builds limit their epochs by the descriptors,
so they leave the history window too.

**Cost.** Those events expire one retention period after the upgrade. There is one new key, `/log/times-checked`, and one read of
it per pass.

**Test.** tests/archive/test_future_segments.py and tests/controller/test_future_epochs.py.

**Other attempts.** Correcting all the time was rejected on paper: clocks that are briefly set back would make the whole log
expire. The first test of the epochs passed without the fix, because its log was so small that the build discarded the aggregates.

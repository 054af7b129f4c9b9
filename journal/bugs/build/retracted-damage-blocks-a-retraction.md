# Unreadable rows blocked a retraction's graph although they were retracted

Found by an independent model-run test of builds (graphs7-2). It was in no release.

**Symptom.** A segment of 7,000 retracted events was damaged. After a retraction of 8,000 of the 11,000 served events, every build failed with
`the workers cannot read most rows of the log`, and the retracted events stayed in the responses.

**Cause.** The [fix of graphs5-1](retracted-rows-count-as-readable.md) left the retracted rows out of the readable ones, but not out of the unreadable ones.

**Fix.** A segment that one retraction covers wholly, by its descriptor, doesn't count as unreadable. The graph is then published at half of the deadline.

**Cost.** One pass over the descriptors per retraction, only if rows are unreadable. A partly retracted segment still counts whole, because its descriptor
doesn't say how many rows are covered.

**Test.** `test_retraction_does_not_wait_for_unreadable_rows_that_are_retracted` in tests/controller/test_unreadable_history.py.

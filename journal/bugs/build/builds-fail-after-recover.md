# All builds failed after `recover` gave up a segment

**Found by.** A model-run review of the code, with a reproduction (review-2). damage-5 ended in the same state.

**Symptom.** 4 of 4 builds failed with `event_count=12500 is inconsistent with ... row_count=12400`.

**Cause.** The aggregates still had the segment's events, and each build adopted them.

**Fix.** The transaction that drops a segment records a loss under `/log/losses/`. Aggregates and checkpoints from
before a loss are discarded, and `rows_read.lost_count` counts its events. 0.5.0 recorded nothing, so a build also
discards aggregates that have more events than the log.

**Cost.** One reread of the log per loss. The loss record is a new format, version 1. If 0.5.0 lost fewer events than
the log has retries, its aggregates keep them until the next reread.

**Test.** tests/controller/test_lost_segments.py.

# Events stayed for twice `log.retention`

**Found by.** An independent model-run test of the durable log (storage-6).

**Symptom.** With a retention of 660 s, the first event remained at an age of 960 s.

**Cause.** A merged segment expired with its newest row, and merges ignored ages.

**Fix.** Once per 1/32 of the retention, the oldest local segment and the oldest bundle are rewritten without their
expired events.

**Cost.** One or two segments are read, and usually rewritten, per interval and per term.

**Test.** tests/archive/test_retention_timing.py.

**Alternatives and limits.** Limiting a merge's span was the suggested fix. It would miss the segments of 0.5.0,
restored ones, and those from before retention was set.

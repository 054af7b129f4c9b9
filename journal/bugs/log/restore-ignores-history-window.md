# The first version after a restore ignored the history window

- **Found by:** an independent model-run test of the operator's tools (operator-2).
- **Symptom:** It had 3,100 events, and the source had 100.
- **Cause:** Without a published cut, every restored event counted as unpublished, and those never expire.
- **Fix:** A backup stores the cut time of the source's version. The first build's window starts there at the latest.
  For an older backup, the newest event's time takes its place.
- **Cost:** Format version 3 of the backup's manifest, which 0.5.0 refuses.
- **Test:** `tests/log/test_restore_faults.py`.
- **Alternatives and limits:** An offset can't mark the boundary, because a restored part has one offset for all of its
  events.

# A restore over a slow link never committed

- **Found by:** an independent model-run test of the operator's tools (operator-9).
- **Symptom:** Every attempt failed at the same part, at 8 MB/s.
- **Cause:** Garbage collection took the restore's upload for an abandoned merge, and ended its epoch. Its 180 s limit
  on epochs and the uploader's minimum of 5 MB/s had the same effect on slower links.
- **Fix:** No epoch is ended while a restore is incomplete, and a restore's minimum is 10 kB/s.
- **Cost:** The last upload of an interrupted run stays on disk until the restore is complete.
- **Test:** `tests/log/test_restore_faults.py`.

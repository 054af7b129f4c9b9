# A refused upsert made a restore fail permanently

- **Found by:** an independent model-run test of the operator's tools (tools1-8).
- **Symptom:** Every restore failed, because two attribute names differed only in case.
- **Cause:** A writer registered names before its commit was refused, and no restore cleared them.
- **Fix:** Registration requires that no restore is incomplete, and the transaction that begins a restore deletes the
  names.
- **Cost:** None.
- **Test:** `tests/log/test_restore_faults.py`.

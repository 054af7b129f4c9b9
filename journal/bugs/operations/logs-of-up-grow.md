# `up` never rotated its logs

- **Found by:** an independent model-run review of the code and the manual (journal-36).
- **Symptom:** A log above any size stayed, on the storage nodes' disk.
- **Cause:** Nodes only appended.
- **Fix:** Above 16 MiB, `up` copies a log to `NAME.log.1` and truncates it.
- **Cost:** Lines that are written between the copy and the truncation are lost.
- **Test:** `tests/cli/test_up_maintenance.py`.

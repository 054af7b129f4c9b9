# After a rollback, no row had the served version

- **Found by:** an independent model-run test of the status page in Chromium (page-4).
- **Symptom:** Version 4 was served, and the table had 3 and 1.
- **Cause:** A row has its graph's first version.
- **Fix:** The status has the served graph's `cut_time_ms`, and the page marks that row.
- **Cost:** None.
- **Test:** `tests/api/test_status_page.py`, in Chromium.

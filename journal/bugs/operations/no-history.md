# The page said that a user with saved events had no history

- **Found by:** an independent model-run test of the status page in Chromium (page-1).
- **Symptom:** The message appeared for imported events before a build, new items and hidden items.
- **Cause:** The page took a lack of seeds for a lack of events.
- **Fix:** It says that no item was used, and names those reasons.
- **Cost:** None.
- **Test:** `tests/api/test_status_page.py`, in Chromium.

# The page's commands reached only the default port

- **Found by:** an independent model-run test of the status page in Chromium (page-8).
- **Symptom:** `coengage import FILE` had no `--url`.
- **Cause:** The text was fixed.
- **Fix:** Commands have the page's own URL.
- **Cost:** None.
- **Test:** `tests/api/test_status_page.py`, in Chromium.

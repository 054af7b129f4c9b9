# Slow requests were shown as 1 s

- **Found by:** an independent model-run test of the status page in Chromium (page-2).
- **Symptom:** Reads of up to 2.1 s gave `p99 1K`.
- **Cause:** The last bucket has no upper bound.
- **Fix:** The caption is `> 1K`.
- **Cost:** None.
- **Test:** `tests/api/test_status_page.py`, in Chromium.

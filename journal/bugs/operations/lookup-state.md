# A lookup kept the previous input and scroll position

- **Found by:** an independent model-run test of the status page in Chromium (page-7).
- **Symptom:** The input named another user, and the list opened at rank 193.
- **Cause:** Neither was reset.
- **Fix:** Each lookup sets both.
- **Cost:** None.
- **Test:** `tests/api/test_status_page.py`, in Chromium.

# IDs were shown ambiguously

- **Found by:** an independent model-run test of the status page in Chromium (page-6).
- **Symptom:** Spaces collapsed, `x, y` read as two items, and U+202E reversed the sentence.
- **Cause:** IDs were joined into text.
- **Fix:** Each is an isolated element, quoted and escaped if it could be misread.
- **Cost:** None.
- **Test:** `tests/api/test_status_page.py`, in Chromium.

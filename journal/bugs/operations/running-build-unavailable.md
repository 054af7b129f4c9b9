# Builds were unavailable while one ran

- **Found by:** an independent model-run test of the status page in Chromium (page-5).
- **Symptom:** `build failed` stood beside a build at 79%.
- **Cause:** Any last error counted, also that of a build on an empty log.
- **Fix:** A failure stays a problem, but makes builds unavailable only while none runs.
- **Cost:** None.
- **Test:** `tests/server/test_status_problems.py`.

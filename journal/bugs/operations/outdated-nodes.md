# An outdated page claimed that all nodes were up

- **Found by:** an independent model-run test of the status page in Chromium (page-3).
- **Symptom:** A paused server gave `10 of 10 up`, and no name.
- **Cause:** The page kept the last summary.
- **Fix:** It shows `states unknown`, and names the server of the last values. Behind a balancer, it can't know which
  one is silent.
- **Cost:** None.
- **Test:** `tests/api/test_status_page.py`, in Chromium.

# Reads were available while a shard's servers were paused

- **Found by:** an independent model-run test of the status page in Chromium (page-9).
- **Symptom:** The status said so for about 10 s, while reads got 503.
- **Cause:** It relied on the servers' leases.
- **Fix:** It connects to a ready server of each other shard, and lists a shard if none answers within 2 s.
- **Cost:** One handshake per other shard for each status, and 2 s while one is silent.
- **Test:** `tests/server/test_status_problems.py`.

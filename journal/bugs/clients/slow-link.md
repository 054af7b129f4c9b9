# `import` saved nothing over a slow link

Found by an independent model-run test of earlier reports' leads (followup-9).

**Symptom.** A timeout after 61 s at 2 Mbit/s, and a traceback.

**Cause.** Eight batches shared the link and one timeout. A task was then started in the failed group.

**Fix.** Uploads start with one batch, and each that takes under 3 s allows one more.

**Cost.** Three round trips to reach eight. One batch of up to 6 MiB must still arrive within the timeout.

**Test.** tests/api/test_client_liveness.py: `test_slow_link_carries_one_batch_at_a_time`.

# `recommend-all` failed on a slow link

Found by an independent model-run test of the clients and connectors (connectors5-4).

**Symptom.** At 2.4 Mbit/s, the command timed out for a graph of 1,000 users. It has no option for the timeout.

**Cause.** Up to four concurrent responses, of over 2 MB each, shared the link and the default timeout of 10 s.

**Fix.** The command's timeout is 120 s. The same case then took 20 s.

**Cost.** An outage during a run is reported after 120 s. From the response sizes, the link needs about 0.7 Mbit/s, or 1.6 with `--count 1000`.

**Test.** tests/api/test_client_liveness.py: `test_recommend_all_outlasts_the_default_timeout`.

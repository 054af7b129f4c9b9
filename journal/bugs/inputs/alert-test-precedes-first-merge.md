# The test of the alert rules depended on the duration of earlier tests

Found by an independent model-run test of the clients and connectors (connectors3-8).

**Symptom.** The test failed when it ran alone, and passed after the other tests of its file.

**Cause.** `coengage_log_days_until_full` exists after the first merge, which is due 60 s after the first event. The timeout was 60 s.

**Fix.** The timeout is 180 s. The assertions are unchanged.

**Cost.** None.

**Test.** `test_alert_rules_use_existing_metrics_and_cover_each_promise` in tests/api/test_end_to_end.py.

# nginx excluded servers for correct refusals

Found by an independent model-run test of the clients and connectors (clients-2), and one of the operator's tools
(operator-3).

**Symptom.** Four refused reads, or a rolling restart of two servers, gave everybody 502.

**Cause.** nginx counts a retried 503 as a server's failure, and by default excludes it for 10 s. The test restarted one of
four servers (weakened-15).

**Fix.** `max_fails=0` on each server.

**Cost.** A request that reaches a silent host waits 1 s before it goes to another.

**Test.** tests/server/test_load_balancers.py: `test_refusals_affect_no_other_request` and
`test_rolling_restart_of_both_replicas_fails_no_request`.

# HAProxy dropped all servers when none was ready

Found by an independent model-run test of the clients and connectors (clients-15), and a later one (followup-3).

**Symptom.** An outage of etcd stopped reads with `min_version`, and a refused stale graph stopped writes and the status.

**Cause.** Every backend, and the chart's Service, followed `/readyz`.

**Fix.** A last backend checks `/healthz`. The chart has the Service `RELEASE-all`, which ignores readiness.

**Cost.** `RELEASE-all` also has starting and stopping pods, so its callers must retry. It was rendered, but not run in
Kubernetes.

**Test.** tests/server/test_load_balancers.py: `test_refusals_affect_no_other_request` and
`test_chart_has_a_service_with_the_servers_that_refuse_reads`.

# Prometheus alert rules. Scrape /metrics of every server, in one job per cluster whose name starts with "coengage".
# The `promise` label refers to docs/guarantees.md.
groups:
  - name: coengage
    rules:
      - alert: CoengageIngestFailing
        expr: sum by (job) (rate(coengage_ingest_failures_total[1m])) > 0
        for: 2m
        labels: { severity: critical, promise: "1" }
        annotations:
          summary: Events are being refused. Check for a storage majority, free disk space and overload.
      - alert: CoengageWritesRejected
        expr: >-
          sum by (job, route) (rate(coengage_route_responses_total{route=~"POST .*", status=~"4.."}[5m]))
          / sum by (job, route) (rate(coengage_route_responses_total[5m])) > 0.01
        for: 5m
        labels: { severity: warning, promise: "1" }
        annotations:
          summary: "Over 1% of {{ $labels.route }} requests are invalid or unauthorized. The servers log the causes."
      - alert: CoengageLogUnderReplicated
        expr: >-
          max by (job) (coengage_log_missing_copies) > 0
          or max by (job) (coengage_nodes{role="storage", state="down"}) > 0
        for: 10m
        labels: { severity: warning, promise: "1" }
        annotations:
          summary: A storage node is down or lacks segments, so the log tolerates fewer losses. Restore that node.
      - alert: CoengageLogFillingUp
        expr: min by (job) (coengage_log_days_until_full) < 30
        for: 1h
        labels: { severity: warning, promise: "1" }
        annotations:
          summary: The log will be full within 30 days, and ingest will stop. Set log.archive, or add disk space.
      - alert: CoengageBuildFailing
        expr: max by (job) (coengage_build_failures) > 0
        for: 5m
        labels: { severity: warning, promise: "1" }
        annotations:
          summary: The last build failed. `coengage status` names the stage and the cause.
      - alert: CoengageBuildImpossible
        expr: >-
          max by (job) (coengage_controller_up) == 0
          or max by (job) (coengage_nodes{role="worker", state="up"}) == 0
        for: 5m
        labels: { severity: warning, promise: "1" }
        annotations:
          summary: No controller or no worker is running, so no version can be built.
      - alert: CoengageBuildBudgetReduced
        expr: min by (job) (coengage_graph_budget_scale) < 1
        labels: { severity: warning, promise: "1" }
        annotations:
          summary: The build lowered its sampling and PageRank budgets to meet its deadline. Add workers.
      - alert: CoengageGraphHeld
        expr: max by (job) (coengage_graph_held) == 1
        labels: { severity: critical }
        annotations:
          summary: A new graph is far from the served one, so recent events may be wrong. See `coengage status`.
      - alert: CoengageGraphOverdue
        expr: max by (job) (coengage_graph_age_seconds) > 3 * 3600
        labels: { severity: critical, promise: "1" }
        annotations:
          summary: The graph is over 3 hours old, so saved events may not reach a version within 4 hours.
      - alert: CoengageRequestsRefused
        expr: >-
          sum by (job) (rate(coengage_responses_total{status=~"5.."}[5m]))
          / sum by (job) (rate(coengage_responses_total[5m])) > 0.001
        for: 5m
        labels: { severity: critical, promise: "2" }
        annotations:
          summary: Over 0.1% of requests fail. A shard has no replica that answers, or the servers are overloaded.
      - alert: CoengageServerDown
        expr: up{job=~"coengage.*"} == 0
        for: 5m
        labels: { severity: warning, promise: "2" }
        annotations:
          summary: "{{ $labels.instance }} is down. Requests fail if its shard loses all replicas."
      - alert: CoengageVersionUnconfirmed
        expr: (coengage_ready == 0 and coengage_version > 0) or coengage_etcd_up == 0
        for: 1m
        labels: { severity: critical, promise: "3" }
        annotations:
          summary: "{{ $labels.instance }} can't confirm its version, and refuses requests without min_version."
      - alert: CoengagePoolDegraded
        expr: >-
          coengage_pool_degraded == 1
          or rate(coengage_degraded_responses_total[5m])
          / sum without (status) (rate(coengage_responses_total[5m])) > 0.01
        for: 2m
        labels: { severity: warning, promise: "4" }
        annotations:
          summary: "The active pool on {{ $labels.instance }} lags behind the log or is full."
      - alert: CoengageGraphStale
        expr: max by (job) (coengage_stale) == 1
        labels: { severity: critical, promise: "5" }
        annotations:
          summary: The graph is older than serving.stale_after, so responses are flagged or refused.
      - alert: CoengageProblem
        expr: max by (job) (coengage_problems) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The cluster has a problem, such as a node that is down or failing. `coengage status` names it.
      - alert: CoengageLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(coengage_request_duration_seconds_bucket[5m]))) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The p99 latency exceeds 50 ms. Add servers, or raise serving.processes.

"""Prometheus metrics. deploy/alerts.yml has the alert rules for them."""

import contextlib
import itertools
import os
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import get_args

import psutil
from prometheus_client.metrics_core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from coengage.config.cluster import Role
from coengage.log.metadata.status import LogStatus
from coengage.publication.records import GraphFigures, GraphSummary
from coengage.retrieval.requests import SOURCE_BITS
from coengage.retrieval.scenario_counts import FIRST_SOURCE_COLUMN, ITEM_COLUMN, RESPONSE_COLUMN, SHORT_RESPONSE_COLUMN
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.app.health import HealthState
from coengage.roles.server.app.status import Status
from coengage.roles.server.runtime.metrics import INGEST_BOUNDS, LATENCY_BOUNDS


def create_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"coengage_{name}", description, value)


def _create_histogram(name: str, description: str, bounds: Sequence[float], counts: list[int], total: float) -> Metric:
    buckets = list(zip([*map(str, bounds), "+Inf"], itertools.accumulate(counts), strict=True))
    return HistogramMetricFamily(f"coengage_{name}_duration_seconds", description, buckets, total)


class ServerCollector(Collector):
    """One scrape. `status` is None if etcd did not answer; the server's own metrics don't depend on it."""

    def __init__(self, context: ServerContext, status: Status | None, is_ready: bool) -> None:
        self._context = context
        self._status = status
        self._is_ready = is_ready

    def collect(self) -> Iterator[Metric]:
        yield from self._collect_request_metrics()
        yield from self._collect_scenario_metrics()
        yield from self._collect_process_metrics()
        yield from self._collect_serving_metrics()
        yield create_gauge("etcd_up", "1 if this server reaches an etcd majority.", self._status is not None)
        if self._status:
            yield from collect_cluster_metrics(self._status)
        if self._status and self._status.log:
            yield from collect_log_metrics(self._status.log)

    def _collect_request_metrics(self) -> Iterator[Metric]:
        metrics = self._context.metrics.read_totals()
        responses = CounterMetricFamily("coengage_responses", "Responses of the retrieval routes.", labels=["status"])
        for status, count in sorted({200: 0, 503: 0, **metrics.responses}.items()):
            responses.add_metric([str(status)], count)
        yield responses
        description = "Responses of the routes other than the retrieval routes."
        responses = CounterMetricFamily("coengage_route_responses", description, labels=["route", "status"])
        names = {index: f"{route.method} {route.path}" for index, route in enumerate(self._context.routes)}
        for route_index, status, count in self._context.metrics.read_route_responses():
            responses.add_metric([names.get(route_index, "unknown"), str(status)], count)
        yield responses
        latencies, durations = (
            (metrics.latency_counts, metrics.latency_sum),
            self._context.metrics.read_ingest_durations(),
        )
        yield _create_histogram("request", "Latency of the retrieval routes.", LATENCY_BOUNDS, *latencies)
        yield _create_histogram("ingest", "Time to save a batch of events.", INGEST_BOUNDS, *durations)
        for counter, count in metrics.counters.items():
            yield CounterMetricFamily(f"coengage_{counter.name.lower()}", counter.value, count)

    def _collect_scenario_metrics(self) -> Iterator[Metric]:
        names = ["", *self._context.scenario_names]
        rows = dict(zip(names, self._context.metrics.read_scenario_counts(), strict=False))
        for column, name, description in (
            (RESPONSE_COLUMN, "responses", "Recommendations that this server ranked."),
            (SHORT_RESPONSE_COLUMN, "short_responses", "Ranked recommendations with fewer items than their count."),
            (ITEM_COLUMN, "items", "Items in the ranked recommendations."),
        ):
            family = CounterMetricFamily(f"coengage_scenario_{name}", description, labels=["scenario"])
            for scenario, row in rows.items():
                family.add_metric([scenario], row[column])
            yield family
        description = "Items in the ranked recommendations, counted for each of their sources."
        family = CounterMetricFamily("coengage_scenario_source_items", description, labels=["scenario", "source"])
        for (scenario, row), (source, bit) in itertools.product(rows.items(), SOURCE_BITS.items()):
            family.add_metric([scenario, source], row[FIRST_SOURCE_COLUMN + bit.bit_length() - 1])
        yield family

    def _collect_process_metrics(self) -> Iterator[Metric]:
        cpu_seconds = CounterMetricFamily("coengage_process_cpu_seconds", "User and system time.", labels=["process"])
        descriptors = GaugeMetricFamily("coengage_process_open_fds", "Open file descriptors.", labels=["process"])
        *request_ids, ingest_id = self._context.metrics.list_process_ids()
        process_ids = {f"request-{index}": value for index, value in enumerate(request_ids)} | {"ingest": ingest_id}
        for name, process_id in filter(lambda item: item[1], {"main": os.getpid(), **process_ids}.items()):
            with contextlib.suppress(psutil.Error):  # The process is restarting.
                times = (process := psutil.Process(process_id)).cpu_times()
                cpu_seconds.add_metric([name], times.user + times.system)
                descriptors.add_metric([name], process.num_fds())
        yield from (cpu_seconds, descriptors)

    def _collect_serving_metrics(self) -> Iterator[Metric]:
        serving = self._context.get_serving_status()
        yield create_gauge("ready", "1 if this server has confirmed that its version is current.", self._is_ready)
        yield create_gauge("version", "The served version, or 0.", serving.version if serving else 0)
        if serving:
            yield create_gauge("graph_age_seconds", "Time since the served graph's log cut.", serving.age_seconds)
            yield create_gauge("stale", "1 if the graph is older than serving.stale_after.", serving.stale)
            yield create_gauge("pool_lag_seconds", "The active pool's lag behind the log.", serving.pool_lag_seconds)
            yield create_gauge("pool_degraded", "1 if responses report a degraded pool.", serving.pool_degraded)


def collect_log_metrics(log: LogStatus) -> Iterator[Metric]:
    missing_count = sum(
        max(log.segment_count, 1) if count is None else count for count in log.missing_segment_counts.values()
    )
    yield create_gauge("log_bytes", "The size of the event log on one storage node.", log.byte_count)
    yield create_gauge("log_segments", "Segments in the event log.", log.segment_count)
    yield create_gauge("log_missing_copies", "Segment copies that are missing or unreachable.", missing_count)
    if log.archive:
        yield create_gauge("archive_bytes", "The size of the archived events.", log.archive.byte_count)
    if log.forecast:
        yield create_gauge("log_days_until_full", "At the last week's rate of events.", log.forecast.days_until_full)
    if log.erasure:
        yield create_gauge("pending_deletions", "Deleted users that are on disk.", log.erasure.pending_deletion_count)


def collect_newest_graph_metrics(graph: GraphFigures | GraphSummary) -> Iterator[Metric]:
    for name, description, value in (
        ("events", "Distinct events", graph.event_count),
        ("users", "Users", graph.user_count),
        ("items", "Items", graph.item_count),
        ("list_overlap", "The overlap of sampled lists with the served ones", graph.quality.list_overlap),
        ("validation_recall", "The served lists' recall of the new events", graph.quality.validation_recall),
    ):
        if value is not None:
            yield create_gauge(f"newest_graph_{name}", f"{description} in the last built graph, even if held.", value)


def collect_cluster_metrics(status: Status) -> Iterator[Metric]:
    nodes = GaugeMetricFamily("coengage_nodes", "The cluster's nodes.", labels=["role", "state"])
    node_counts = Counter((node.role, node.state) for node in status.nodes)
    for labels in itertools.product(get_args(Role), get_args(HealthState)):
        nodes.add_metric(labels, node_counts[labels])
    yield nodes
    stages = GaugeMetricFamily("coengage_build_stage_seconds", "Durations in the latest build.", labels=["stage"])
    for name, seconds in {stage.name: stage.seconds for stage in status.build.stages}.items():
        stages.add_metric([name], seconds)
    yield stages
    yield create_gauge("problems", "Problems that the status lists.", len(status.problems))
    yield create_gauge("controller_up", "1 if a controller leads.", status.leader is not None)
    yield create_gauge("build_running", "1 during a build or its publication.", status.build.state != "idle")
    yield create_gauge("build_failures", "Failed builds since the last success.", status.build.failure_count)
    hold, recent_graphs = status.build.hold, status.build.recent_graphs
    yield create_gauge("graph_held", "1 while a graph that is far from the served one is held back.", hold is not None)
    if hold or recent_graphs:
        yield from collect_newest_graph_metrics(hold.graph if hold else recent_graphs[-1])
    for name, description, value in (
        ("follower_lag_seconds", "A follower's lag.", status.site.follow.lag_seconds if status.site.follow else None),
        ("graph_budget_scale", "Below 1 if the build was cut to meet its deadline.", status.budget_scale),
        ("graph_events", "Distinct events in the current version.", status.event_count),
        ("graph_retained_share", "The share of the read events within the event budget.", status.retained_share),
        (
            "graph_replicated_list_share",
            "The share of the item lists' entries that stay.",
            status.replicated_list_share,
        ),
        ("graph_history_complete", "0 while older events are read again.", status.history_complete),
        ("graph_users", "Users in the current version.", status.user_count),
        ("graph_items", "Items in the current version.", status.item_count),
    ):
        if value is not None:
            yield create_gauge(name, description, value)

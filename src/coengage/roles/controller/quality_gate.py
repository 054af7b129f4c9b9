"""Whether a graph is held back instead of published, and for how long. See journal/decisions/build/quality-gate.md."""

import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace

from coengage.config import Config
from coengage.etcd.client import EtcdClient
from coengage.log.read.cut import LogCut
from coengage.log.read.range_summary import summarize_range
from coengage.log.read.retractions import EventRange, may_retract_cut
from coengage.publication.records import BuildStatus, GraphFigures, GraphSummary, Hold
from coengage.publication.store import read_manifest
from coengage.roles.controller.switch_driver import SwitchDriver
from coengage.transport.files.client import FileClient

MIN_SERVED_EVENTS = 50_000  # A smaller graph changes too fast to be a baseline.
MIN_SIZE_RATIO = 0.5
MAX_NODE_GROWTH = 1.3  # Relative to the growth of the events.
MIN_BASELINE_SHARE = 0.2
DEFAULT_OVERLAP, DEFAULT_RECALL = 0.5, 0.02  # The baselines until a published graph has its own.
MIN_SAMPLE_COUNT = 100
MIN_EXPECTED_HITS = 10  # Chance then gives under MIN_BASELINE_SHARE of them once in 2,000 builds.
MIN_IMPORT_SHARE = 0.25  # Of the new events.
# A hold leaves this share of the deadline, and at least the time of this many builds.
RESERVED_DEADLINE_SHARE, RESERVED_BUILD_COUNT = 0.3, 3
_SIZE_FIELDS = "event_count", "user_count", "item_count"


def _count_unused_events(graph: GraphSummary, weights: Mapping[str, float]) -> int:
    """They change no response, and the event budget can evict all of them in one build."""
    return sum(events.event_count for name, events in graph.retained_events.items() if weights.get(name, 1) <= 0)


def _exclude_unused_events(graph: GraphSummary, weights: Mapping[str, float]) -> GraphSummary:
    return replace(graph, event_count=graph.event_count - _count_unused_events(graph, weights))


def _compute_min_legacy_sizes(graph: GraphSummary, weights: Mapping[str, float]) -> dict[str, int]:
    """Return lower bounds of the sizes without unused types. Up to release 0.5.0, each such event could add nodes."""
    is_unknown = not graph.retained_events and min(weights.values()) <= 0  # Release 0.4.0 didn't count by type.
    unused_count = graph.event_count if is_unknown else _count_unused_events(graph, weights)
    return {name: getattr(graph, name) - unused_count for name in _SIZE_FIELDS}


def _check_sizes(served: GraphSummary, graph: GraphSummary, min_served_sizes: Mapping[str, int]) -> Iterator[str]:
    max_ratio = MAX_NODE_GROWTH * max(graph.event_count / served.event_count, 1)
    for name in _SIZE_FIELDS:
        served_count, count = getattr(served, name), getattr(graph, name)
        if not MIN_SIZE_RATIO * min_served_sizes.get(name, served_count) <= count <= max_ratio * served_count:
            yield f"{name} went from {served_count:,} to {count:,}"


def _check_share(name: str, samples: Iterable[tuple[float | None, int]], default_baseline: float) -> Iterator[str]:
    """`samples` has the share and the sample size of each published graph, and then of the new one."""
    *published, (share, count) = samples
    baseline = next((value for value, size in reversed(published) if size >= MIN_SAMPLE_COUNT), default_baseline) or 0
    is_significant = count >= MIN_SAMPLE_COUNT and baseline * count >= MIN_EXPECTED_HITS
    if share is not None and is_significant and share < MIN_BASELINE_SHARE * baseline:
        yield f"{name} is {share:.1%}, expected at least {MIN_BASELINE_SHARE * baseline:.1%}"


def exclude_rolled_back(recent_graphs: Sequence[GraphFigures], served: GraphSummary) -> list[GraphFigures]:
    """Clear `is_baseline` of the graphs with a later cut than that of `served`."""

    def is_later(figures: GraphFigures) -> bool:
        if figures.log_offset:
            return figures.log_offset > served.log_offset
        return figures.cut_time_ms > served.cut_time_ms

    return [replace(figures, is_baseline=False) if is_later(figures) else figures for figures in recent_graphs]


def exclude_retracted(recent_graphs: Sequence[GraphFigures], cut: LogCut, published_offset: int) -> list[GraphFigures]:
    """Clear `is_baseline` of the graphs that may hold an event that is retracted in `cut`."""

    def is_retracted(figures: GraphFigures) -> bool:
        log_offset = figures.log_offset or published_offset
        return may_retract_cut(cut.retractions, cut.event_segments, log_offset, figures.cut_time_ms)

    return [replace(figures, is_baseline=False) if is_retracted(figures) else figures for figures in recent_graphs]


def list_deviations(
    served: GraphSummary,
    graph: GraphSummary,
    recent_graphs: Sequence[GraphFigures],
    min_served_sizes: Mapping[str, int] = {},
) -> list[str]:
    """Describe the figures in which `graph` is far from `served`. `min_served_sizes` bounds its inexact sizes."""
    if served.event_count < MIN_SERVED_EVENTS or not served.history_complete:
        return []
    if not graph.history_complete:  # It may lack any share of the old events.
        min_served_sizes = dict.fromkeys(_SIZE_FIELDS, 0)
    baselines = exclude_rolled_back(recent_graphs, served)
    qualities = [*(figures.quality for figures in baselines if figures.is_baseline), graph.quality]
    overlaps = ((quality.list_overlap, quality.list_count) for quality in qualities)
    recalls = ((quality.validation_recall, quality.validation_count) for quality in qualities)
    return [
        *_check_sizes(served, graph, min_served_sizes),
        *_check_share("list_overlap", overlaps, min(DEFAULT_OVERLAP, graph.quality.served_overlap)),
        *_check_share("validation_recall", recalls, DEFAULT_RECALL),
    ]


def get_max_published_age(config: Config, build_seconds: float) -> float:
    """Return the age of the newest published cut at which a hold ends. No unpublished event is older than that cut."""
    deadline = min(config.build.freshness_deadline, config.serving.stale_after)
    return deadline - max(RESERVED_DEADLINE_SHARE * deadline, RESERVED_BUILD_COUNT * build_seconds)


class QualityGate:
    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient, switch_driver: SwitchDriver) -> None:
        self._config, self._etcd, self._files, self._switch_driver = config, etcd, files, switch_driver

    async def read_recount_config(self) -> Config | None:
        """Return the settings with the served graph's weights, if its node counts include those of unused types."""
        current = self._switch_driver.publication.current
        if not self._config.build.quality_gate or not current or self._switch_driver.is_rolled_back:
            return None
        if (served := current.graph).event_weights or served.event_count < MIN_SERVED_EVENTS:
            return None
        weights = await self._read_legacy_weights(served)
        events = self._config.events.model_copy(update={"weights": weights})
        return self._config.model_copy(update={"events": events}) if _count_unused_events(served, weights) else None

    async def _read_legacy_weights(self, graph: GraphSummary) -> dict[str, float]:
        return (await read_manifest(self._etcd, graph.build_id, with_export_files=False)).event_weights

    async def decide_hold(
        self,
        graph: GraphSummary,
        status: BuildStatus,
        build_seconds: float = 0.0,
        served_node_counts: tuple[int, int] | None = None,
    ) -> Hold | None:
        """Return the hold of a `graph` that no operator has requested, or None if it is to be published."""
        loop = self._switch_driver
        if not self._config.build.quality_gate or not loop.publication.current or loop.switch.is_shard_lost:
            return None
        max_age = get_max_published_age(self._config, build_seconds)
        remaining_seconds = max_age - (loop.get_newest_age() or 0)
        deviations = await self._compare_graphs(loop.publication.current.graph, graph, status, served_node_counts)
        applies_retraction = loop.has_new_retraction and loop.switch.retraction_offset <= graph.log_offset
        if not deviations or remaining_seconds <= 0 or applies_retraction or await self._has_large_import(graph):
            return None
        return Hold(graph, deviations, max_age, time.time() + remaining_seconds)

    async def _compare_graphs(
        self, served: GraphSummary, graph: GraphSummary, status: BuildStatus, served_node_counts: tuple[int, int] | None
    ) -> list[str]:
        """Return the deviations of `graph`. Each graph counts the events that its own weights use."""
        weights, min_sizes = served.event_weights, {}
        if not weights:
            weights = await self._read_legacy_weights(served)
            if served_node_counts:
                served = replace(served, user_count=served_node_counts[0], item_count=served_node_counts[1])
            else:
                min_sizes = _compute_min_legacy_sizes(served, weights)
        served, graph = _exclude_unused_events(served, weights), _exclude_unused_events(graph, graph.event_weights)
        return list_deviations(served, graph, status.recent_graphs, min_sizes)

    async def _has_large_import(self, graph: GraphSummary) -> bool:
        async def count_new_events(backfill_only: bool) -> int:
            events = EventRange(published_offset + 1, graph.log_offset, backfill_only=backfill_only)
            return (await summarize_range(self._config, self._etcd, self._files, events)).event_count

        published_offset = self._switch_driver.get_published_graphs()[-1].log_offset
        return await count_new_events(True) > MIN_IMPORT_SHARE * await count_new_events(False)

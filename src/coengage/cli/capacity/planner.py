"""Chooses the machines and disks for a workload, from the estimates of the capacity model."""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any

from coengage.build.executors.remote_store import COPY_COUNT
from coengage.build.plan import DISK_BYTES_PER_EVENT, EVENTS_PER_USER
from coengage.cli.capacity.model import (
    LOG_BYTES_PER_EVENT,
    SECONDS_PER_DAY,
    Layout,
    Machine,
    Scenario,
    Workload,
    load_coefficients,
)
from coengage.config.events import LogConfig
from coengage.core.errors import InvalidInputError
from coengage.core.slots import SLOT_COUNT

WORKER_COUNTS = *range(2, 41), *range(44, 81, 4), 96, 128, 192, 256, 384, 512, 1024
_SERVING_FILES = "user_list", "user_id", "item_list", "item_id", "common"
_SHARD_COUNTS = sorted({math.ceil(SLOT_COUNT / slot_count) for slot_count in range(1, SLOT_COUNT + 1)})
_MAX_UTILIZATION = 0.5  # Of a server's network.
_MAX_MEMORY_UTILIZATION = 0.8  # Of a worker.
MIN_LIST_SHARE = 0.2  # Recall is measured down to this share of the item lists' entries.
_LARGER_CLUSTERS = (1, 2), (1.5, 1), (2, 1)  # Factors of a server's memory, and of the shard count.
_MAX_REQUESTS_PER_PROCESS = 6000  # Per second. This takes about 0.4 cores.
_REQUEST_NETWORK_BYTES = 19_000  # The response, and a forwarded request's messages in both directions.
_LOG_SPACE_FACTOR = 1.25  # For merging.
_PEAK_WRITTEN_SHARE = 0.7  # Of a build's files, exist at once.
_WORKER_SPACE_FACTOR = 1.15  # For unequal workers, and the free space below which export files are deleted.
_MIN_DISK_NODE_COUNT = 2e6  # Disks are sized for at least this many, because small graphs have longer lists.
_FIXED_STORAGE_BYTES = 5e9  # Unmerged segments, the reserved space and etcd.
_WRITTEN_LOG_BYTES_PER_EVENT = 32 + 2 * LOG_BYTES_PER_EVENT  # The commit, and about two merges.
_UNARCHIVED_SECONDS = 2 * SECONDS_PER_DAY  # Includes a day's outage of the archive.
_MIN_MACHINES_FOR_FIVE_STORAGE_NODES = 20


@dataclass(frozen=True)
class RolePlan:
    machine_count: int
    disk_bytes: int  # Per machine.
    daily_write_bytes: int  # Per machine.


@dataclass(frozen=True)
class LargerCluster:
    """The share of the item lists' entries that the same graph keeps with other servers."""

    memory_bytes: int
    shard_count: int
    server_count: int
    replicated_list_share: float


@dataclass(frozen=True)
class CapacityPlan:
    roles: dict[str, RolePlan]
    shard_count: int
    process_count: int  # Request processes per server.
    task_memory: int
    resident_version_count: int
    live_memory: int  # What a version's live events need.
    live_memory_limit: int  # The size of a version's ring.
    impression_memory: int
    refresh_seconds: float
    history_event_count: int
    event_budget: int
    retained_share: float  # Of the history's events.
    replicated_list_share: float
    server_memory_bytes: int  # Per server, at its peak.
    min_server_disk_bytes: int  # For one version, which makes a rollback download its files.
    worker_memory_bytes: int  # Per worker, without the page cache.
    serving_cores: float  # Busy cores of all server and storage processes.
    build_seconds: int
    build_cpu_seconds: int
    larger_clusters: list[LargerCluster]  # Empty if nothing is pruned.


def _set_layout(scenario: Scenario, **values: Any) -> Scenario:
    return replace(scenario, layout=replace(scenario.layout, **values))


def _size_servers(scenario: Scenario, min_replicas: int) -> Scenario:
    """Choose enough servers for the load with one replica of each shard down, and with half of them in a swap."""
    layout, shard_count = scenario.layout, scenario.layout.shard_count
    max_network_rate = _MAX_UTILIZATION * scenario.machine.network_bytes_per_second / _REQUEST_NETWORK_BYTES
    max_rate = min(layout.process_count * _MAX_REQUESTS_PER_PROCESS, max_network_rate)
    serving_count = math.ceil(scenario.workload.requests_per_second * scenario.shard_share / max_rate)
    replica_count = max(min_replicas, serving_count + 1)
    scenario = _set_layout(scenario, server_count=shard_count * replica_count)
    if replica_count < 2 * serving_count and scenario.is_swapped:
        return _set_layout(scenario, server_count=shard_count * 2 * serving_count)
    return scenario


def _complete_layout(scenario: Scenario, min_replicas: int, fixed: dict[str, Any]) -> Scenario:
    if "server_count" not in fixed:
        scenario = _size_servers(scenario, min_replicas)
    is_large = scenario.layout.server_count + scenario.layout.worker_count >= _MIN_MACHINES_FOR_FIVE_STORAGE_NODES
    return _set_layout(scenario, storage_count=fixed.get("storage_count", 5 if is_large else 3))


def _plan_storage(scenario: Scenario) -> RolePlan:
    workload = scenario.workload
    event_count = workload.history_event_count
    if workload.has_archive:
        event_count = min(event_count, workload.events_per_second * _UNARCHIVED_SECONDS)
    log_bytes = event_count * workload.rows_per_event * LOG_BYTES_PER_EVENT
    write_rate = workload.row_rate * _WRITTEN_LOG_BYTES_PER_EVENT + log_bytes / LogConfig().erasure_period
    disk_bytes = log_bytes * _LOG_SPACE_FACTOR + _FIXED_STORAGE_BYTES
    return RolePlan(scenario.layout.storage_count, round(disk_bytes), round(write_rate * SECONDS_PER_DAY))


def _list_larger_clusters(scenario: Scenario) -> Iterator[LargerCluster]:
    layout, machine = scenario.layout, scenario.machine
    for memory_factor, shard_factor in _LARGER_CLUSTERS if scenario.list_share < 1 else ():
        counts = {name: shard_factor * getattr(layout, name) for name in ("shard_count", "server_count")}
        if counts["shard_count"] <= SLOT_COUNT:
            memory_bytes = round(memory_factor * machine.memory_bytes)
            larger = replace(scenario, machine=replace(machine, memory_bytes=memory_bytes))
            list_share = _set_layout(larger, event_budget=scenario.event_budget, **counts).list_share
            yield LargerCluster(memory_bytes, replicated_list_share=list_share, **counts)


def _describe_scenario(scenario: Scenario) -> CapacityPlan:
    layout, workload = scenario.layout, scenario.workload
    item_count = max(workload.item_count, _MIN_DISK_NODE_COUNT - workload.user_count)
    graph = replace(scenario, workload=replace(workload, item_count=item_count))
    serving_bytes = sum(graph.estimate(f"{name}_bytes") for name in _SERVING_FILES)
    aggregate_bytes = COPY_COUNT * graph.estimate("aggregate_bytes")
    # Two kept versions, with one copy of their export files, and a running build.
    kept_bytes = 2 * (COPY_COUNT * serving_bytes + graph.estimate("export_bytes")) + aggregate_bytes
    worker_bytes = _WORKER_SPACE_FACTOR * (kept_bytes + _PEAK_WRITTEN_SHARE * graph.build_write_bytes)
    if not layout.event_budget:  # Smaller disks would lower the default budget.
        worker_bytes = max(worker_bytes, DISK_BYTES_PER_EVENT * scenario.event_count)
    worker_count = layout.worker_count
    roles = {
        "storage": _plan_storage(scenario),
        "controller": RolePlan(2, 0, 0),
        "worker": RolePlan(worker_count, round(worker_bytes / worker_count), round(graph.worker_daily_write_bytes)),
        "server": RolePlan(
            layout.server_count, round(3 * graph.shard_bytes), round(scenario.builds_per_day * graph.shard_bytes)
        ),
    }
    return CapacityPlan(
        roles,
        layout.shard_count,
        layout.process_count,
        layout.task_memory,
        scenario.resident_version_count,
        round(scenario.live_event_bytes),
        round(scenario.live_event_limit),
        scenario.impression_ring_bytes * (1 if scenario.is_swapped else 2),
        workload.refresh_seconds,
        round(workload.history_event_count),
        round(scenario.event_budget),
        scenario.event_count / workload.history_event_count,
        scenario.list_share,
        round(scenario.server_memory_bytes),
        round(graph.shard_bytes),
        round(scenario.worker_memory_bytes),
        round(scenario.serving_cores, 2),
        round(scenario.build_seconds),
        round(scenario.build_cpu_seconds),
        list(_list_larger_clusters(scenario)),
    )


def _fits_files(scenario: Scenario) -> bool:
    return scenario.shard_user_bytes + scenario.item_bytes <= scenario.file_memory


def _select_smallest(
    layouts: list[Scenario],
    min_list_share: float | None,
    min_event_count: float,
    max_seconds: float,
    max_write_bytes: float,
) -> Scenario:
    """Return the layout with the fewest machines that meets the limits, or name the limit that none meets.

    Without `min_list_share`, the servers' memory is no limit.
    """

    def has_memory(scenario: Scenario) -> bool:
        if min_list_share is None:
            return True
        return scenario.list_share >= min_list_share and scenario.has_live_memory and _fits_files(scenario)

    for scenario in sorted(layouts, key=lambda scenario: scenario.layout.server_count + scenario.layout.worker_count):
        fits = scenario.event_count >= min_event_count and has_memory(scenario)
        if fits and scenario.build_seconds <= max_seconds and scenario.worker_daily_write_bytes <= max_write_bytes:
            return scenario
    if not (budgeted := [scenario for scenario in layouts if scenario.event_count >= min_event_count]):
        best = max(layouts, key=lambda scenario: scenario.event_count)
        raise InvalidInputError(
            f"the bottleneck is the event budget: {best.layout.shard_count} shards and "
            f"{best.layout.worker_count} workers carry {best.event_count / best.workload.user_count:,.1f} events "
            "per user. Lower --events-per-user"
        )
    if not (fitting := list(filter(has_memory, budgeted))):
        best = max(budgeted, key=lambda scenario: (scenario.list_share, scenario.layout.shard_count))
        raise InvalidInputError(
            f"the graph does not fit: the bottleneck is the servers' memory. At best, with {best.layout.shard_count} "
            f"shards, each keeps {best.list_share:.1%} of the item lists, and has "
            f"{best.live_event_limit / 2**30:,.1f} GiB for {best.live_event_bytes / 2**30:,.1f} of live events. "
            "Raise --memory-gib or lower --list-share"
        )
    if timely := [scenario for scenario in fitting if scenario.build_seconds <= max_seconds]:
        best = min(timely, key=lambda scenario: scenario.worker_daily_write_bytes)
        raise InvalidInputError(
            f"the bottleneck is the workers' disks. At best, each of {best.layout.worker_count} workers writes "
            f"{best.worker_daily_write_bytes / 1e12:.3g} TB a day. Raise --worker-writes-tb"
        )
    best = min(fitting, key=lambda scenario: scenario.build_seconds)
    phase, seconds = max(best.phase_seconds.items(), key=lambda item: item[1])
    raise InvalidInputError(
        f"the cluster cannot build within {max_seconds:g} s. At best, {best.layout.worker_count} workers and "
        f"{best.layout.shard_count} shards take {best.build_seconds:,.0f} s; "
        f"the bottleneck is {phase}, with {seconds:,.0f} s"
    )


def plan_capacity(
    workload: Workload,
    machine: Machine,
    min_replicas: int,
    max_build_seconds: float,
    events_per_user: float = EVENTS_PER_USER,
    min_list_share: float = MIN_LIST_SHARE,
    max_write_bytes: float = math.inf,
    refresh_intervals: Sequence[float] = (),
    **fixed: Any,
) -> CapacityPlan:
    """Return the fewest machines that carry the workload. `fixed` sets fields of Layout, even if they are too small.

    `max_write_bytes` is per worker and day. One of `refresh_intervals` replaces the workload's if that saves machines.
    """
    event_count = max(workload.history_event_count, workload.user_count, workload.item_count)  # A node has an event.
    workload = replace(
        workload,
        history_event_count=event_count,
        min_event_count=min(events_per_user * workload.user_count, event_count),
    )
    task_memory = int(_MAX_MEMORY_UTILIZATION * machine.memory_bytes / machine.core_count)
    layout = replace(Layout(task_memory=task_memory, process_count=max(machine.core_count // 2, 1)), **fixed)
    if min(workload.refresh_seconds, layout.batch_seconds) <= 0:
        raise InvalidInputError("refresh_interval and max_batch_delay must be positive")
    shard_counts = [fixed["shard_count"]] if "shard_count" in fixed else _SHARD_COUNTS
    max_shard_count = fixed.get("server_count", SLOT_COUNT)
    if max_shard_count < shard_counts[0]:
        raise InvalidInputError(f"server_count={max_shard_count} must be at least shard_count={shard_counts[0]}")
    workloads = [workload, *(replace(workload, refresh_seconds=seconds) for seconds in refresh_intervals)]
    worker_counts, coefficients = (
        [fixed["worker_count"]] if "worker_count" in fixed else WORKER_COUNTS,
        load_coefficients(),
    )
    candidates = (
        Scenario(load, machine, replace(layout, shard_count=shard_count, worker_count=worker_count), coefficients)
        for load, shard_count, worker_count in itertools.product(workloads, shard_counts, worker_counts)
        if shard_count <= max_shard_count
    )
    is_budget_free = fixed.keys().isdisjoint(["event_budget", "shard_count", "worker_count"])
    scenario = _select_smallest(
        [_complete_layout(candidate, min_replicas, fixed) for candidate in candidates],
        None if "shard_count" in fixed else min_list_share,
        workload.min_event_count if is_budget_free else 0,
        math.inf if "worker_count" in fixed else max_build_seconds,
        math.inf if "worker_count" in fixed else max_write_bytes,
    )
    return _describe_scenario(scenario)

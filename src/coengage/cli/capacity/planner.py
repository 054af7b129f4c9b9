"""Chooses the machines and disks for a workload, from the estimates of the capacity model."""

import math
from dataclasses import dataclass, replace
from typing import Any

from coengage.cli.capacity.model import LOG_BYTES_PER_EVENT, Layout, Machine, Scenario, Workload
from coengage.core.errors import InvalidInputError
from coengage.core.slots import SLOT_COUNT

_WORKER_COUNTS = *range(2, 65), *range(68, 257, 4), *range(272, 1025, 16)
_SHARD_COUNTS = [1 << bits for bits in range(SLOT_COUNT.bit_length())]
_MAX_UTILIZATION = 0.5  # Of a server's cores and network.
_MAX_MEMORY_UTILIZATION = 0.8
_MAX_REQUESTS_PER_PROCESS = 6000  # Per second. With 16 shards, this takes about half a core.
_REQUEST_NETWORK_BYTES = 19_000  # The response, and shard reads in both directions.
_LOG_SPACE_FACTOR = 1.25  # For merging.
_WORKER_SPACE_FACTOR = 1.3  # For intermediate files, and the free space below which export files are deleted.
_MIN_DISK_NODE_COUNT = 2e6  # Disks are sized for at least this many, because small graphs have longer lists.
_FIXED_STORAGE_BYTES = 5e9  # Unmerged segments, the reserved space and etcd.
_MIN_MACHINES_FOR_FIVE_STORAGE_NODES = 20


@dataclass(frozen=True)
class RolePlan:
    machine_count: int
    disk_bytes: int  # Per machine.


@dataclass(frozen=True)
class CapacityPlan:
    roles: dict[str, RolePlan]
    shard_count: int
    process_count: int  # Request processes per server.
    task_memory: int
    server_memory_bytes: int  # Per server, with two versions.
    worker_memory_bytes: int  # Per worker, without the page cache.
    serving_cores: float  # Busy cores of all server and storage processes.
    build_seconds: int
    build_cpu_seconds: int


def _set_layout(scenario: Scenario, **values: Any) -> Scenario:
    return replace(scenario, layout=replace(scenario.layout, **values))


def _size_servers(scenario: Scenario, shard_count: int, min_replicas: int, fixed: dict[str, Any]) -> Scenario:
    """Choose enough servers and request processes for the load with one replica of each shard down."""
    machine, shard_rate = scenario.machine, scenario.workload.requests_per_second / shard_count
    max_process_count = fixed.get("process_count", math.ceil(machine.core_count * _MAX_UTILIZATION))
    max_network_rate = _MAX_UTILIZATION * machine.network_bytes_per_second / _REQUEST_NETWORK_BYTES
    replica_count = math.ceil(shard_rate / min(max_process_count * _MAX_REQUESTS_PER_PROCESS, max_network_rate)) + 1
    server_count = fixed.get("server_count", shard_count * max(min_replicas, replica_count))
    server_rate = shard_rate / max(server_count // shard_count - 1, 1)
    process_count = fixed.get("process_count", max(math.ceil(server_rate / _MAX_REQUESTS_PER_PROCESS), 1))
    return _set_layout(scenario, shard_count=shard_count, server_count=server_count, process_count=process_count)


def _size_workers(scenario: Scenario, max_build_seconds: float, fixed: dict[str, Any]) -> Scenario | None:
    """Choose the fewest workers that build within `max_build_seconds`, if any count does."""
    for worker_count in [fixed["worker_count"]] if "worker_count" in fixed else _WORKER_COUNTS:
        is_large = scenario.layout.server_count + worker_count >= _MIN_MACHINES_FOR_FIVE_STORAGE_NODES
        storage_count = fixed.get("storage_count", 5 if is_large else 3)
        candidate = _set_layout(scenario, worker_count=worker_count, storage_count=storage_count)
        if "worker_count" in fixed or candidate.build_seconds <= max_build_seconds:
            return candidate
    return None


def _describe_scenario(scenario: Scenario) -> CapacityPlan:
    layout = scenario.layout
    log_bytes = scenario.workload.history_event_count * LOG_BYTES_PER_EVENT * _LOG_SPACE_FACTOR + _FIXED_STORAGE_BYTES
    item_count = max(scenario.workload.item_count, _MIN_DISK_NODE_COUNT - scenario.workload.user_count)
    graph = replace(scenario, workload=replace(scenario.workload, item_count=item_count))
    serving_bytes = sum(map(graph.estimate, ("sharded_bytes", "item_id_bytes", "common_bytes")))
    # Two kept versions and a running build. Workers hold two copies of each file, but one of a version's export files.
    worker_bytes = 6 * serving_bytes + 4 * graph.estimate("export_bytes")
    roles = {
        "storage": RolePlan(layout.storage_count, round(log_bytes)),
        "controller": RolePlan(2, 0),
        "worker": RolePlan(layout.worker_count, round(worker_bytes * _WORKER_SPACE_FACTOR / layout.worker_count)),
        "server": RolePlan(layout.server_count, round(3 * graph.shard_bytes)),
    }
    return CapacityPlan(
        roles,
        layout.shard_count,
        layout.process_count,
        layout.task_memory,
        round(scenario.server_memory_bytes),
        round(scenario.worker_memory_bytes),
        round(scenario.serving_cores, 2),
        round(scenario.build_seconds),
        round(scenario.estimate("build_cpu_seconds")),
    )


def plan_capacity(
    workload: Workload, machine: Machine, min_replicas: int, max_build_seconds: float, **fixed: Any
) -> CapacityPlan:
    """Return the fewest machines that carry the workload. `fixed` sets fields of Layout, even if they are too small."""
    event_count = max(workload.history_event_count, workload.user_count, workload.item_count)  # A node has an event.
    workload = replace(workload, history_event_count=event_count)
    task_memory = int(_MAX_MEMORY_UTILIZATION * machine.memory_bytes / machine.core_count)
    scenario = Scenario(workload, machine, Layout(task_memory=task_memory, **fixed))
    if min(workload.refresh_seconds, scenario.layout.batch_seconds) <= 0:
        raise InvalidInputError("refresh_interval and max_batch_delay must be positive")
    shard_counts = [fixed["shard_count"]] if "shard_count" in fixed else _SHARD_COUNTS
    max_shard_count = fixed.get("server_count", SLOT_COUNT)
    if max_shard_count < shard_counts[0]:
        raise InvalidInputError(f"server_count={max_shard_count} must be at least shard_count={shard_counts[0]}")
    sized = (_size_servers(scenario, count, min_replicas, fixed) for count in shard_counts if count <= max_shard_count)
    candidates = list(filter(None, (_size_workers(candidate, max_build_seconds, fixed) for candidate in sized)))
    if not candidates:
        raise InvalidInputError(f"{_WORKER_COUNTS[-1]} workers cannot build within {max_build_seconds=:g}")
    memory_limit = math.inf if "shard_count" in fixed else _MAX_MEMORY_UTILIZATION * machine.memory_bytes
    candidates = [candidate for candidate in candidates if candidate.server_memory_bytes <= memory_limit]
    if not candidates:
        raise InvalidInputError(f"the graph does not fit in {max_shard_count} shards of {machine.memory_bytes=:.0f}")
    return _describe_scenario(min(candidates, key=lambda plan: plan.layout.server_count + plan.layout.worker_count))

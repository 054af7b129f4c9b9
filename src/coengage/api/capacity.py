"""The capacity model: machines and disk for a workload. journal/capacity-model.md derives the coefficients."""

import math
from dataclasses import dataclass

from coengage.core.config import Config
from coengage.core.errors import InvalidInputError
from coengage.core.slots import SLOT_COUNT

_SECONDS_PER_DAY = 86_400
_MAX_WORKERS = 1024
_MAX_CPU_UTILIZATION = 0.5
_MAX_MEMORY_UTILIZATION = 0.8
_PROCESS_BYTES = 200e6
_LIVE_BYTES_PER_EVENT = 69
_LOG_BYTES_PER_EVENT = 9.7
_UNMERGED_LOG_BYTES = 4e9
_SERIAL_BUILD_SECONDS = 20
_REQUEST_CPU_SECONDS = 46e-6  # With 1.85 events.
_REQUEST_CPU_SECONDS_PER_SHARD_DOUBLING = 13.5e-6
_REQUEST_NETWORK_BYTES = 14_000  # The response, and shard reads in both directions.


@dataclass(frozen=True)
class Workload:
    user_count: float
    item_count: float
    events_per_day: float
    history_seconds: float
    requests_per_second: float

    @property
    def history_event_count(self) -> float:
        return self.events_per_day * self.history_seconds / _SECONDS_PER_DAY

    def sum_costs(self, *, per_user: float, per_item: float, per_event: float) -> float:
        return self.user_count * per_user + self.item_count * per_item + self.history_event_count * per_event

    @property
    def serving_bytes(self) -> float:
        return self.sum_costs(per_user=200, per_item=320, per_event=3.8)

    @property
    def build_cpu_seconds(self) -> float:
        return self.sum_costs(per_user=38e-6, per_item=38e-6, per_event=3.1e-6)

    @property
    def build_network_bytes(self) -> float:
        return self.sum_costs(per_user=4000, per_item=4000, per_event=300)

    @property
    def build_disk_bytes(self) -> float:
        """Two kept versions and a running build, with two copies of each file."""
        return self.sum_costs(per_user=7500, per_item=7500, per_event=100)


@dataclass(frozen=True)
class Machine:
    core_count: int
    memory_bytes: float
    network_bytes_per_second: float  # Sent plus received.


@dataclass(frozen=True)
class RolePlan:
    machine_count: int
    disk_bytes: int  # Per machine.


@dataclass(frozen=True)
class CapacityPlan:
    roles: dict[str, RolePlan]
    shard_count: int
    server_memory_bytes: int  # Per server, during a version switch.
    serving_cores: float  # Busy cores of all servers.
    build_seconds: int


def estimate_server_memory(workload: Workload, machine: Machine, shard_count: int) -> float:
    defaults = Config()
    live_event_count = workload.events_per_day * defaults.build.refresh_interval / _SECONDS_PER_DAY
    live_bytes = min(live_event_count * _LIVE_BYTES_PER_EVENT / shard_count, defaults.serving.live_memory)
    return 2 * (_estimate_shard_bytes(workload, shard_count) + live_bytes) + machine.core_count * _PROCESS_BYTES


def estimate_serving_cores(workload: Workload, shard_count: int) -> float:
    cpu_seconds = _REQUEST_CPU_SECONDS + _REQUEST_CPU_SECONDS_PER_SHARD_DOUBLING * math.log2(shard_count)
    return workload.requests_per_second * cpu_seconds


def estimate_build_seconds(workload: Workload, machine: Machine, worker_count: int, shard_count: int) -> float:
    """Return the time from the log cut until the version is served. A task waits for its transfers."""
    cpu_seconds = workload.build_cpu_seconds / (worker_count * machine.core_count)
    transferred_bytes = 2 * workload.build_network_bytes / worker_count + _estimate_shard_bytes(workload, shard_count)
    return _SERIAL_BUILD_SECONDS + cpu_seconds + transferred_bytes / machine.network_bytes_per_second


def _estimate_shard_bytes(workload: Workload, shard_count: int) -> float:
    replicated_bytes = min(30 * workload.item_count, 1.5e9)  # Item IDs, hot rows and cluster lists.
    return workload.serving_bytes / shard_count + replicated_bytes * (1 - 1 / shard_count)


def _choose_shard_count(workload: Workload, machine: Machine) -> int:
    for shard_count in (1 << bits for bits in range(SLOT_COUNT.bit_length())):
        if estimate_server_memory(workload, machine, shard_count) <= _MAX_MEMORY_UTILIZATION * machine.memory_bytes:
            return shard_count
    raise InvalidInputError(f"the graph does not fit in {SLOT_COUNT} shards of memory_bytes={machine.memory_bytes:.0f}")


def _choose_worker_count(workload: Workload, machine: Machine, shard_count: int, max_build_seconds: float) -> int:
    for worker_count in range(2, _MAX_WORKERS + 1):
        if estimate_build_seconds(workload, machine, worker_count, shard_count) <= max_build_seconds:
            return worker_count
    raise InvalidInputError(f"{_MAX_WORKERS} workers cannot build within max_build_seconds={max_build_seconds:g}")


def plan_capacity(workload: Workload, machine: Machine, min_replicas: int, max_build_seconds: float) -> CapacityPlan:
    """Return the fewest machines that carry the workload with one replica of each shard down."""
    shard_count = _choose_shard_count(workload, machine)
    worker_count = _choose_worker_count(workload, machine, shard_count, max_build_seconds)
    serving_cores = estimate_serving_cores(workload, shard_count)
    busy_machines = max(
        serving_cores / machine.core_count,
        workload.requests_per_second * _REQUEST_NETWORK_BYTES / machine.network_bytes_per_second,
    )
    server_count = shard_count * max(min_replicas, math.ceil(busy_machines / _MAX_CPU_UTILIZATION / shard_count) + 1)
    log_bytes = workload.history_event_count * _LOG_BYTES_PER_EVENT * 1.25 + _UNMERGED_LOG_BYTES
    roles = {
        "storage": RolePlan(3 if server_count + worker_count < 20 else 5, round(log_bytes)),
        "controller": RolePlan(2, 0),
        "worker": RolePlan(worker_count, round(workload.build_disk_bytes / worker_count)),
        "server": RolePlan(server_count, round(3 * _estimate_shard_bytes(workload, shard_count))),
    }
    return CapacityPlan(
        roles,
        shard_count,
        round(estimate_server_memory(workload, machine, shard_count)),
        round(serving_cores, 2),
        round(estimate_build_seconds(workload, machine, worker_count, shard_count)),
    )

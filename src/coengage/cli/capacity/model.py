"""Estimates a cluster's resource use. See journal/capacity-model.md.

Each quantity is a sum of terms that follow the system's structure, times coefficients that
`python -m benchmarks.capacity_fit` fits to runs of at most 10M nodes.
"""

import json
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path

from coengage.build.executors.dask_executor import should_broadcast
from coengage.build.executors.remote_store import COPY_COUNT
from coengage.build.pipeline import MIN_EARLY_TRAINING_NODES, STAGE_SHARES
from coengage.build.plan import BYTES_PER_REFERENCE, get_partition_count
from coengage.config import Config
from coengage.core.slots import SLOT_COUNT
from coengage.model.quantizer import get_level_sizes

Terms = dict[str, float]

COEFFICIENTS_PATH = Path(__file__).with_name("capacity_coefficients.json")
LOG_BYTES_PER_EVENT = 9.7
_DEFAULTS = Config()
_SECONDS_PER_PARTITION_PAIR = 1e-3  # A task reads from each other partition about 16 times in a build.
_DECODING_SECONDS_PER_EVENT = 0.15e-6
_OPERAND_READS_PER_ROW = 35
# An assumption: the fitted runs reach 2,000. Beyond it, batches take longer than their interval.
_MAX_PEER_MESSAGES_PER_SECOND = 3000  # Per request process.
_PROCESS_BYTES = 250e6
_HOT_ROW_BYTES = 800
HOT_SHARE, MAX_HOT_ITEMS, REPLICATED_ID_BYTES = 0.01, 250_000, 1 << 30
_MAX_LIVE_EVENTS = 110e6  # These fill a shard's ring buffers.
_MAX_LIVE_TABLE_USERS = 1 << 20  # A shard's live hash tables stop growing at this user count.


@dataclass(frozen=True)
class Workload:
    user_count: float
    item_count: float
    history_event_count: float = 0
    events_per_second: float = 0
    requests_per_second: float = 0
    refresh_seconds: float = _DEFAULTS.build.refresh_interval
    routes_by_user: bool = True  # Whether clients send each request to its user's shard.


@dataclass(frozen=True)
class Machine:
    core_count: int = 32
    memory_bytes: float = 256 << 30
    network_bytes_per_second: float = 25e9 / 8  # Sent plus received.


@dataclass(frozen=True)
class Layout:
    shard_count: int = 1
    server_count: int = 1
    process_count: int = 1  # Request processes per server.
    worker_count: int = 1
    storage_count: int = 3
    task_memory: int = _DEFAULTS.build.task_memory
    batch_seconds: float = _DEFAULTS.serving.max_batch_delay


def load_coefficients() -> dict[str, Terms]:
    return json.loads(COEFFICIENTS_PATH.read_bytes())


@dataclass(frozen=True)
class Scenario:
    workload: Workload
    machine: Machine
    layout: Layout
    live_seconds: float = 0  # The span of the log that `live_bytes` covers.
    coefficients: Mapping[str, Terms] = field(default_factory=load_coefficients)

    def estimate(self, quantity: str) -> float:
        return sum(self.coefficients[quantity][name] * value for name, value in QUANTITIES[quantity](self).items())

    @property
    def cluster_count(self) -> int:
        return math.prod(get_level_sizes(int(self.workload.user_count)))

    @property
    def partition_count(self) -> int:
        config = _DEFAULTS.build.model_copy(update={"task_memory": self.layout.task_memory})
        return get_partition_count(int(self.workload.history_event_count), config)

    @property
    def read_event_count(self) -> float:
        """With more partitions than slots, each partition reads its whole slot of the log."""
        return self.workload.history_event_count * max(self.partition_count / SLOT_COUNT, 1)

    @property
    def partition_cpu_seconds(self) -> float:
        reread_event_count = self.read_event_count - self.workload.history_event_count
        return self.partition_count**2 * _SECONDS_PER_PARTITION_PAIR + reread_event_count * _DECODING_SECONDS_PER_EVENT

    @property
    def remote_read_share(self) -> float:
        """Every build file is copied to a second worker, and only those two read it locally."""
        return max(1 - COPY_COUNT / self.layout.worker_count, 0)

    @property
    def build_network_bytes(self) -> float:
        """The I-I operand is sent to every worker, until reading its rows is cheaper."""
        copy_count = min(max(self.layout.worker_count - COPY_COUNT, 0), _OPERAND_READS_PER_ROW)
        return self.estimate("shuffle_bytes") + copy_count * self.estimate("operand_bytes")

    @property
    def replicates_item_ids(self) -> bool:
        return self.estimate("item_id_bytes") <= REPLICATED_ID_BYTES

    @property
    def shard_id_bytes(self) -> float:
        return self.estimate("item_id_bytes") / (1 if self.replicates_item_ids else self.layout.shard_count)

    @property
    def shard_bytes(self) -> float:
        """One server's files of one version."""
        shard_count = self.layout.shard_count
        hot_row_count = min(self.workload.item_count * HOT_SHARE, MAX_HOT_ITEMS) * (shard_count > 1)
        common_bytes = hot_row_count * _HOT_ROW_BYTES + self.estimate("common_bytes")
        return self.estimate("sharded_bytes") / shard_count + self.shard_id_bytes + common_bytes

    @property
    def shard_event_rate(self) -> float:
        return self.workload.events_per_second / self.layout.shard_count

    @property
    def stage_seconds(self) -> float:
        """The storage nodes send the log, the partitioned stages run, and training outlasts some of them."""
        log_bytes = self.read_event_count * LOG_BYTES_PER_EVENT
        log_seconds = log_bytes / (self.layout.storage_count * self.machine.network_bytes_per_second)
        parallel_seconds = self.estimate("parallel_seconds")
        starts_early = self.workload.user_count + self.workload.item_count >= MIN_EARLY_TRAINING_NODES
        overlap_share = STAGE_SHARES["lists"] + starts_early * STAGE_SHARES["pagerank"]
        serial_seconds = max(self.estimate("training_seconds") - overlap_share * parallel_seconds, 0)
        return log_seconds + parallel_seconds + serial_seconds

    @property
    def replayed_seconds(self) -> float:
        """The span of the log that a server applies to a new version before serving it."""
        return max(_DEFAULTS.serving.pool_window, self.stage_seconds)

    @property
    def build_seconds(self) -> float:
        """From the log cut until the version is served."""
        seconds_per_event = self.coefficients["main_process_cores"]["applied_events"]
        replay_seconds = self.replayed_seconds * self.shard_event_rate * seconds_per_event
        return self.stage_seconds + self.estimate("publication_seconds") + replay_seconds

    @property
    def server_memory_bytes(self) -> float:
        """At the end of a standby, when a server holds two versions and their live states."""
        served_spans = (
            min(_DEFAULTS.serving.standby_duration, self.workload.refresh_seconds),
            self.workload.refresh_seconds,
        )
        live_spans = [self.replayed_seconds + seconds for seconds in served_spans]
        live_bytes = sum(replace(self, live_seconds=seconds).estimate("live_bytes") for seconds in live_spans)
        return 2 * self.shard_bytes + live_bytes + _PROCESS_BYTES * (1 + self.layout.process_count)

    @property
    def running_event_count(self) -> float:
        """The events of the partitions that one worker processes at once."""
        running_share = min(self.machine.core_count / self.partition_count, 1 / self.layout.worker_count)
        return self.workload.history_event_count * running_share

    @property
    def worker_memory_bytes(self) -> float:
        """The largest worker's peak, without mapped files."""
        return self.estimate("base_worker_bytes") + self.estimate("fetched_operand_bytes")

    @property
    def serving_cores(self) -> float:
        """The mean of all server and storage processes, including each version's replay."""
        replayed_event_rate = self.shard_event_rate * self.replayed_seconds / self.workload.refresh_seconds
        replay_cores = replayed_event_rate * self.coefficients["main_process_cores"]["applied_events"]
        steady_cores = sum(map(self.estimate, ("request_process_cores", "main_process_cores", "storage_cores")))
        return steady_cores + self.layout.server_count * replay_cores


def _get_graph_terms(scenario: Scenario) -> Terms:
    workload = scenario.workload
    return {"users": workload.user_count, "items": workload.item_count, "events": workload.history_event_count}


def _get_live_terms(scenario: Scenario) -> Terms:
    """Pages of the hash tables are touched at random, so few events make a whole table resident."""
    event_count = scenario.shard_event_rate * scenario.live_seconds
    user_count = min(scenario.workload.user_count / scenario.layout.shard_count, event_count)
    return {"events": min(event_count, _MAX_LIVE_EVENTS), "table_users": min(user_count, _MAX_LIVE_TABLE_USERS)}


def _get_request_terms(scenario: Scenario) -> Terms:
    """Every batch costs a message to each other shard in each round, however few requests it holds."""
    layout, request_rate = scenario.layout, scenario.workload.requests_per_second
    process_count, remote_share = layout.server_count * layout.process_count, 1 - 1 / layout.shard_count
    batch_rate = min(process_count / layout.batch_seconds, request_rate)
    round_count = 1 + (not scenario.workload.routes_by_user) + (not scenario.replicates_item_ids)
    message_rate = batch_rate * round_count * (layout.shard_count - 1)
    return {
        "requests": request_rate,
        "remote_requests": request_rate * remote_share,
        "peer_messages": min(message_rate, process_count * _MAX_PEER_MESSAGES_PER_SECOND),
        "active_processes": batch_rate * layout.batch_seconds,
    }


def _get_main_process_terms(scenario: Scenario) -> Terms:
    server_count = scenario.layout.server_count
    return {"servers": server_count, "applied_events": server_count * scenario.shard_event_rate}


def _get_storage_terms(scenario: Scenario) -> Terms:
    storage_count = scenario.layout.storage_count
    return {
        "storage_nodes": storage_count,
        "stored_events": storage_count * scenario.workload.events_per_second,
        "servers": scenario.layout.server_count,
    }


def _get_shuffle_terms(scenario: Scenario) -> Terms:
    work = scenario.estimate("task_cpu_seconds")
    return {"work": work, "remote_work": work * scenario.remote_read_share}


def _get_build_cpu_terms(scenario: Scenario) -> Terms:
    return {
        "task_cpu_seconds": scenario.estimate("task_cpu_seconds") + scenario.partition_cpu_seconds,
        "network_bytes": scenario.build_network_bytes,
    }


def _get_parallel_terms(scenario: Scenario) -> Terms:
    """A task computes and waits for transfers in turn. Every stage ends with a partly idle wave of tasks."""
    worker_count, partition_count = scenario.layout.worker_count, scenario.partition_count
    thread_count = min(worker_count * scenario.machine.core_count, partition_count)
    worker_bytes = 2 * scenario.build_network_bytes / min(worker_count, partition_count)
    busy_seconds = scenario.estimate("build_cpu_seconds") / thread_count
    busy_seconds += worker_bytes / scenario.machine.network_bytes_per_second
    return {"busy_seconds": busy_seconds, "wave_seconds": busy_seconds * thread_count / partition_count}


def _get_publication_terms(scenario: Scenario) -> Terms:
    """Servers download the lists during the build, and the IDs after it. Then they copy and validate all files."""
    download_seconds = scenario.shard_id_bytes / scenario.machine.network_bytes_per_second
    return {"switches": 1, "shard_bytes": scenario.shard_bytes, "download_seconds": download_seconds}


def _get_fetched_operand_terms(scenario: Scenario) -> Terms:
    """A broadcast I-I operand is mapped from disk. Otherwise each task holds up to two blocks of its rows."""
    layout = scenario.layout
    fits_cache = scenario.estimate("operand_bytes") <= layout.task_memory * scenario.machine.core_count
    is_broadcast = fits_cache and should_broadcast(layout.worker_count, _OPERAND_READS_PER_ROW)
    reference_count = scenario.workload.history_event_count / scenario.partition_count  # At most one per event.
    held_share = 0 if is_broadcast else min(2 * layout.task_memory / BYTES_PER_REFERENCE / reference_count, 1)
    return {"held_references": scenario.running_event_count * held_share * scenario.remote_read_share}


# A quantity's terms may use the estimates of earlier quantities.
QUANTITIES: dict[str, Callable[[Scenario], Terms]] = {
    "sharded_bytes": _get_graph_terms,
    "item_id_bytes": lambda scenario: {"items": scenario.workload.item_count},
    "common_bytes": lambda scenario: {"clusters": scenario.cluster_count},
    "export_bytes": _get_graph_terms,
    "live_bytes": _get_live_terms,
    "request_process_cores": _get_request_terms,
    "main_process_cores": _get_main_process_terms,
    "storage_cores": _get_storage_terms,
    "task_cpu_seconds": _get_graph_terms,
    "shuffle_bytes": _get_shuffle_terms,
    "operand_bytes": lambda scenario: {"events": scenario.workload.history_event_count},
    "build_cpu_seconds": _get_build_cpu_terms,
    "parallel_seconds": _get_parallel_terms,
    "training_seconds": lambda scenario: {"root_of_clusters": math.sqrt(scenario.cluster_count)},
    "publication_seconds": _get_publication_terms,
    "base_worker_bytes": lambda scenario: {"processes": 1, "running_events": scenario.running_event_count},
    "fetched_operand_bytes": _get_fetched_operand_terms,
}

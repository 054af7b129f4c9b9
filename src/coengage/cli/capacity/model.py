"""Estimates a cluster's resource use. See journal/decisions/memory/capacity-model.md.

Each quantity is a sum of terms that follow the system's structure, times coefficients that
`python -m benchmarks.capacity_fit` fits to runs of at most 10M nodes.
"""

import json
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from coengage.build.aggregate_merger import STORED_EVENTS_PER_BUDGET
from coengage.build.executors.remote_store import COPY_COUNT
from coengage.build.executors.row_cache import compute_cache_limit
from coengage.build.pipeline import MIN_EARLY_TRAINING_NODES, STAGE_SHARES
from coengage.build.plan import BYTES_PER_REFERENCE, derive_event_budget, derive_user_budget, get_partition_count
from coengage.build.stages.indexes import TRENDING_ITEM_COUNT
from coengage.config import Config
from coengage.config.events import get_expiry_step
from coengage.core.buffer_sizes import choose_buffer_sizes
from coengage.core.cluster_counts import get_level_sizes
from coengage.core.memory_division import BUILD_FILL, BUILD_MARGIN, TOLERANCE, MemoryDivision, divide_memory
from coengage.core.slots import SLOT_COUNT
from coengage.index.histories import HISTORY_LIMIT
from coengage.index.lists import WORD_SIZE
from coengage.live.feedback.lists import BLOCK_CAPACITY, BYTES_PER_BLOCK
from coengage.live.feedback.state import estimate_index_bytes
from coengage.live.frame_writer import RECEIVED_BYTES_PER_SECOND
from coengage.live.pool import PROTECTED_SECONDS
from coengage.live.version_size import estimate_table_bytes
from coengage.roles.controller.server_memory import MIN_REPLICAS_FOR_SWAP, UNPRUNABLE_SHARE
from coengage.roles.server.runtime.pacing import BUSY_RESPONSE_RATE, BYTES_PER_CORE_SECOND, count_load_threads

Terms = dict[str, float]

COEFFICIENTS_PATH = Path(__file__).with_name("capacity_coefficients.json")
LOG_BYTES_PER_EVENT = 9.7
SECONDS_PER_DAY = 86_400
_DEFAULTS = Config()
_SECONDS_PER_PARTITION = 0.075  # Measured: see journal/decisions/build/build-shuffles.md.
_SECONDS_PER_FILE_GROUP = 0.6e-3  # An assumption. A partition's tasks read about 12 times from each pair of holders.
_DISPATCHED_TASKS_PER_SECOND = 170  # Measured at 150M nodes, in stages of trivial tasks.
_PARTITIONED_STAGE_COUNT = 10  # The other stages have few tasks, or run them in batches.
# Measured at 150M nodes: the reads of the two joins' operands, and PageRank's, which the row cache barely lowers.
_OPERAND_READS_PER_ROW, _PAGERANK_BYTES_PER_NODE = 32, 1100
_LARGEST_OPERAND_SHARE = 0.5  # A worker's row cache holds one of the two operands at a time.
_SHUFFLED_SHARE = 0.65  # Of the written bytes. Second copies and shuffles cross the network once.
_HALF_DISTINCT_RATIO = 10  # An assumption: at this many items per event of a partition, half of its items are distinct.
_FITTED_HISTORY_LENGTH = 52  # Events per user in the runs behind `request_process_cores`.
_FORWARDING_COST_SHARE = 0.18  # Of a routed request's CPU time. Measured at 150M nodes.
# Measured: see journal/decisions/live/event-ring.md, changed-words.md and journal/decisions/log/ingest-process.md.
_APPLY_SECONDS_PER_EVENT, _MAX_REPLAYED_EVENTS_PER_SECOND = 1.46e-6, 2e6
_STREAM_BYTES_PER_EVENT, _STREAM_SECONDS_PER_BYTE = 91, 13e-9
_POOL_WORD_SECONDS_PER_EVENT = 67e-9  # The limit on a server's received bytes exempts these words.
_INGEST_SECONDS_PER_EVENT = 1.2e-6
_IDLE_SERVER_CORES = 0.01
_POOL_ENTRY_BYTES, _MAX_POOL_ENTRIES_PER_CLUSTER = 12, 1024  # Every server has the cluster queues of all shards.
_RING_BYTES_PER_EVENT, _PARTIAL_BLOCK_BYTES = 31, 28  # Counted from the blocks' layout, for skewed users.
_IMPRESSIONS_PER_STEP = 30  # An assumption: those of a user that expire together. Their last block is half empty.
_PROCESS_BYTES = 210e6
_BYTES_PER_ATTRIBUTE = 4  # Per item. A category takes about 1, and a seller about 6.
# Measured: see journal/decisions/publication/overlapped-load.md.
_SWITCH_SECONDS, _COPY_SECONDS_PER_BYTE, _VALIDATION_SECONDS_PER_BYTE = 1.5, 1e-9, 0.35e-9


@dataclass(frozen=True)
class Workload:
    user_count: float
    item_count: float
    history_event_count: float = 0
    events_per_second: float = 0
    requests_per_second: float = 0
    refresh_seconds: float = _DEFAULTS.build.refresh_interval
    routes_by_user: bool = True  # Whether clients send each request to its user's shard.
    has_archive: bool = False
    min_event_count: float = 0  # That the graph must hold.
    attribute_count: int = 0
    impressions_per_second: float = 0  # Besides the events.
    seen_seconds: float = SECONDS_PER_DAY

    @property
    def row_rate(self) -> float:
        """Of the log."""
        return self.events_per_second + self.impressions_per_second

    @property
    def rows_per_event(self) -> float:
        return self.row_rate / self.events_per_second if self.events_per_second else 1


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
    event_budget: float | None = None  # Unset, these three have the cluster's defaults.
    replicated_memory: float | None = None
    resident_version_count: int | None = None


def load_coefficients() -> dict[str, Terms]:
    return json.loads(COEFFICIENTS_PATH.read_bytes())


@dataclass(frozen=True)
class Scenario:
    workload: Workload
    machine: Machine
    layout: Layout
    coefficients: Mapping[str, Terms] = field(default_factory=load_coefficients)

    def estimate(self, quantity: str) -> float:
        return sum(self.coefficients[quantity][name] * value for name, value in QUANTITIES[quantity](self).items())

    @property
    def cluster_count(self) -> int:
        return math.prod(get_level_sizes(int(self.workload.user_count)))

    @cached_property
    def memory(self) -> MemoryDivision:
        limit, process_bytes = int(self.machine.memory_bytes), int(_PROCESS_BYTES * (2 + self.layout.process_count))
        process_bytes += choose_buffer_sizes(limit).declared_bytes
        return divide_memory(limit, process_bytes, None, self.impression_ring_bytes * self.resident_version_count)

    @property
    def impression_ring_bytes(self) -> int:
        seconds = self.workload.seen_seconds + get_expiry_step(self.workload.seen_seconds)
        impression_count = self.workload.impressions_per_second * self.shard_share * seconds
        return round(BYTES_PER_BLOCK * impression_count * (1 / BLOCK_CAPACITY + 0.5 / _IMPRESSIONS_PER_STEP))

    @property
    def resident_version_count(self) -> int:
        has_replicas = self.layout.server_count >= MIN_REPLICAS_FOR_SWAP * self.layout.shard_count
        return self.layout.resident_version_count or (1 if has_replicas else 2)

    @cached_property
    def table_bytes(self) -> int:
        user_count, item_count = int(self.workload.user_count), int(self.workload.item_count)
        index_bytes = estimate_index_bytes(item_count) if self.workload.impressions_per_second else 0
        return estimate_table_bytes(user_count, item_count, self.layout.shard_count) + index_bytes

    @property
    def file_memory(self) -> int:
        return self.memory.graph_bytes // self.resident_version_count - self.table_bytes

    @property
    def item_bytes(self) -> float:
        """The files that every server holds, other than the item lists."""
        attribute_bytes = _BYTES_PER_ATTRIBUTE * self.workload.attribute_count * self.workload.item_count
        return self.estimate("item_id_bytes") + self.estimate("common_bytes") + attribute_bytes

    @cached_property
    def event_budget(self) -> float:
        if self.layout.event_budget:
            return self.layout.event_budget
        workload, last_day_count, costs = (
            self.workload,
            self.count_retained_events(0),
            self.coefficients["user_list_bytes"],
        )
        user_budget = derive_user_budget(workload.user_count, last_day_count, self.read_event_count)
        worker_budget = derive_event_budget(self.layout.worker_count * self.machine.core_count, math.inf)
        user_bytes = (UNPRUNABLE_SHARE * self.file_memory - self.item_bytes) / self.shard_share
        event_bytes = user_bytes - self.estimate("user_id_bytes") - costs["users"] * workload.user_count
        return min(max(user_budget, workload.min_event_count), worker_budget, max(event_bytes / costs["events"], 1))

    def count_retained_events(self, event_budget: float) -> float:
        """The last day's events stay even beyond the budget."""
        workload = self.workload
        return min(workload.history_event_count, max(event_budget, workload.events_per_second * SECONDS_PER_DAY))

    @cached_property
    def event_count(self) -> float:
        """The events in the graph."""
        return self.count_retained_events(self.event_budget)

    @property
    def stored_event_count(self) -> float:
        return self.count_retained_events(STORED_EVENTS_PER_BUDGET * self.event_budget)

    @property
    def read_event_count(self) -> float:
        """The events that a build reads from the log: the new ones, or without traffic those of a first build."""
        new_count = self.workload.events_per_second * self.workload.refresh_seconds
        return min(new_count or math.inf, self.workload.history_event_count)

    @cached_property
    def partition_count(self) -> int:
        config = _DEFAULTS.build.model_copy(update={"task_memory": self.layout.task_memory})
        return get_partition_count(int(self.event_count), config)

    @property
    def task_cpu_seconds(self) -> float:
        return self.estimate("merge_cpu_seconds") + self.estimate("graph_cpu_seconds")

    @property
    def partition_cpu_seconds(self) -> float:
        count, group_count = self.partition_count, min(self.partition_count, self.layout.worker_count**2)
        return count * (_SECONDS_PER_PARTITION + group_count * _SECONDS_PER_FILE_GROUP)

    @property
    def remote_read_share(self) -> float:
        """Every operand file is copied to a second worker, and only those two read it locally."""
        return max(1 - COPY_COUNT / self.layout.worker_count, 0)

    @property
    def build_write_bytes(self) -> float:
        return self.estimate("written_bytes") + COPY_COUNT * self.estimate("aggregate_bytes")

    @property
    def needed_operand_share(self) -> float:
        """The share of an operand's rows that one worker's tasks read."""
        return -math.expm1(-_OPERAND_READS_PER_ROW / self.layout.worker_count)

    @property
    def row_cache_bytes(self) -> float:
        limit = compute_cache_limit(self.machine.memory_bytes, self.machine.core_count, self.layout.task_memory)
        needed_bytes = _LARGEST_OPERAND_SHARE * self.needed_operand_share * self.estimate("operand_bytes")
        return min(limit, needed_bytes) if self.remote_read_share else 0

    @property
    def build_network_bytes(self) -> float:
        """A cached row crosses the network once for each worker that reads it, and any other once for each read."""
        operand_bytes, needed_share = self.estimate("operand_bytes"), self.needed_operand_share
        cached_share = self.row_cache_bytes / (_LARGEST_OPERAND_SHARE * needed_share * operand_bytes)
        copy_count = (
            cached_share * needed_share * self.layout.worker_count + (1 - cached_share) * _OPERAND_READS_PER_ROW
        )
        pagerank_bytes = _PAGERANK_BYTES_PER_NODE * (self.workload.user_count + self.workload.item_count)
        row_bytes = self.remote_read_share * (copy_count * operand_bytes + pagerank_bytes)
        return _SHUFFLED_SHARE * self.build_write_bytes + row_bytes

    @property
    def build_cpu_seconds(self) -> float:
        return self.task_cpu_seconds + self.partition_cpu_seconds + self.estimate("transfer_cpu_seconds")

    @cached_property
    def list_share(self) -> float:
        """The share of the item lists that pruning keeps."""
        budget = min(self.file_memory - self.shard_user_bytes, self.layout.replicated_memory or math.inf)
        return min(max(budget - self.item_bytes, 0) / self.estimate("item_list_bytes"), 1)

    @property
    def shard_share(self) -> float:
        """The largest shard's share of the slots."""
        return math.ceil(SLOT_COUNT / self.layout.shard_count) / SLOT_COUNT

    @property
    def shard_user_bytes(self) -> float:
        return (self.estimate("user_list_bytes") + self.estimate("user_id_bytes")) * self.shard_share

    @cached_property
    def shard_bytes(self) -> float:
        """One server's files of one version."""
        return self.shard_user_bytes + self.item_bytes + self.estimate("item_list_bytes") * self.list_share

    @property
    def version_bytes(self) -> int:
        return int(self.shard_bytes) + self.table_bytes

    @property
    def is_swapped(self) -> bool:
        """Whether a version is too large to be loaded beside its predecessor."""
        return 2 * self.version_bytes > TOLERANCE * self.memory.graph_bytes

    @property
    def shard_event_rate(self) -> float:
        return self.workload.events_per_second * self.shard_share

    @cached_property
    def stage_seconds(self) -> float:
        """The storage nodes send the log, the partitioned stages run, and training outlasts some of them."""
        log_bytes = self.read_event_count * self.workload.rows_per_event * LOG_BYTES_PER_EVENT
        log_seconds = log_bytes / (self.layout.storage_count * self.machine.network_bytes_per_second)
        dispatch_seconds = _PARTITIONED_STAGE_COUNT * self.partition_count / _DISPATCHED_TASKS_PER_SECOND
        parallel_seconds = max(self.estimate("parallel_seconds"), dispatch_seconds)
        starts_early = self.workload.user_count + self.workload.item_count >= MIN_EARLY_TRAINING_NODES
        overlap_share = starts_early * STAGE_SHARES["pagerank"]
        serial_seconds = max(self.estimate("training_seconds") - overlap_share * parallel_seconds, 0)
        return log_seconds + parallel_seconds + serial_seconds

    @property
    def replayed_seconds(self) -> float:
        """The span of the log that a server applies to a new version before serving it."""
        return max(_DEFAULTS.serving.pool_window, self.stage_seconds)

    @property
    def is_busy(self) -> bool:
        return self.workload.requests_per_second > BUSY_RESPONSE_RATE * self.layout.server_count

    @property
    def load_thread_count(self) -> int:
        """A server that swaps answers no requests while it loads and replays."""
        is_serving = self.is_busy and not self.is_swapped
        return count_load_threads(self.machine.core_count, self.layout.process_count, is_serving)

    @property
    def publication_seconds(self) -> float:
        """Most files come from the build's last stages. In a swap, their copy follows their download."""
        byte_rate = self.machine.network_bytes_per_second / 2
        if self.is_busy:
            byte_rate = min(byte_rate, BYTES_PER_CORE_SECOND * self.machine.core_count)
        load_seconds_per_byte = _COPY_SECONDS_PER_BYTE / self.load_thread_count + _VALIDATION_SECONDS_PER_BYTE
        return _SWITCH_SECONDS + (1 / byte_rate + load_seconds_per_byte) * self.shard_bytes

    @property
    def phase_seconds(self) -> Terms:
        replay_rate = min(self.load_thread_count / _APPLY_SECONDS_PER_EVENT, _MAX_REPLAYED_EVENTS_PER_SECOND)
        return {
            "the workers' stages": self.stage_seconds,
            "the servers' download and loading": self.publication_seconds,
            "the servers' replay of the log": self.replayed_seconds * self.shard_event_rate / replay_rate,
        }

    @cached_property
    def build_seconds(self) -> float:
        """From the log cut until the version is served."""
        return sum(self.phase_seconds.values())

    @property
    def builds_per_day(self) -> float:
        return SECONDS_PER_DAY / max(self.workload.refresh_seconds, self.build_seconds)

    @property
    def worker_daily_write_bytes(self) -> float:
        """An upper bound, because a file that is deleted before its writeback never reaches the disk."""
        return self.builds_per_day * self.build_write_bytes / self.layout.worker_count

    def estimate_ring_bytes(self, seconds: float) -> float:
        """A user's newest block is partly empty, which costs most when users have few events."""
        event_count, user_count = self.shard_event_rate * seconds, self.shard_share * self.workload.user_count
        partial_bytes = _PARTIAL_BLOCK_BYTES * min(math.sqrt(user_count * event_count), 3 * event_count)
        return _RING_BYTES_PER_EVENT * event_count + partial_bytes

    @property
    def live_event_bytes(self) -> float:
        """A shard's events from a version's cut until it is replaced."""
        return self.estimate_ring_bytes(self.build_seconds + self.workload.refresh_seconds)

    @property
    def has_live_memory(self) -> bool:
        """Whether the ring requests no build before one is due."""
        due_bytes = self.estimate_ring_bytes(self.workload.refresh_seconds)
        needed_bytes = due_bytes + BUILD_MARGIN * (self.live_event_bytes - due_bytes)
        return max(due_bytes / BUILD_FILL, needed_bytes) < self.live_event_limit

    @property
    def live_event_limit(self) -> float:
        """The size of a server's ring. A version beyond the graph memory has none."""
        if self.version_bytes > self.memory.graph_bytes:
            return 0
        return self.memory.get_live_limits(round(self.version_bytes)).divide_memory().ring_bytes

    @property
    def pool_entry_bytes(self) -> float:
        """The entries of the last minute, which can need overflow blocks."""
        entry_count = self.workload.events_per_second * PROTECTED_SECONDS
        return _POOL_ENTRY_BYTES * min(entry_count, _MAX_POOL_ENTRIES_PER_CLUSTER * self.cluster_count)

    @property
    def server_memory_bytes(self) -> float:
        """Just before a switch. Unless it swaps, a server then holds the next version too."""
        resident_bytes = self.version_bytes + self.pool_entry_bytes
        current_bytes = resident_bytes + min(self.live_event_bytes, self.live_event_limit)
        next_bytes = resident_bytes + min(self.estimate_ring_bytes(self.build_seconds), self.live_event_limit)
        own_bytes = self.memory.process_bytes + self.impression_ring_bytes
        return own_bytes + current_bytes + (0 if self.is_swapped else next_bytes)

    @property
    def running_event_count(self) -> float:
        """The events of the partitions that one worker processes at once."""
        running_share = min(self.machine.core_count / self.partition_count, 1 / self.layout.worker_count)
        return self.event_count * running_share

    @property
    def worker_memory_bytes(self) -> float:
        """The largest worker's peak, without mapped files."""
        return self.estimate("base_worker_bytes") + self.estimate("fetched_operand_bytes") + self.row_cache_bytes

    @property
    def request_cores(self) -> float:
        """Of all request processes."""
        workload, costs = self.workload, self.coefficients["engine_seconds"]
        fitted_seconds = costs["requests"] + costs["root_of_history"] * math.sqrt(_FITTED_HISTORY_LENGTH)
        history_cores = workload.requests_per_second * (self.estimate("engine_seconds") - fitted_seconds)
        forwarded_share = 0 if workload.routes_by_user else 1 - 1 / self.layout.shard_count
        return (self.estimate("request_process_cores") + history_cores) * (1 + _FORWARDING_COST_SHARE * forwarded_share)

    @property
    def main_process_cores(self) -> float:
        """Each applies its shard's events, again in each version's replay, and the other shards' changed words."""
        applied_rate = self.shard_event_rate * (1 + self.replayed_seconds / self.workload.refresh_seconds)
        other_shard_rate = self.workload.events_per_second - self.shard_event_rate
        stream_rate = min(other_shard_rate * _STREAM_BYTES_PER_EVENT, RECEIVED_BYTES_PER_SECOND)
        stream_cores = max(stream_rate * _STREAM_SECONDS_PER_BYTE, other_shard_rate * _POOL_WORD_SECONDS_PER_EVENT)
        return self.layout.server_count * (_IDLE_SERVER_CORES + applied_rate * _APPLY_SECONDS_PER_EVENT + stream_cores)

    @property
    def serving_cores(self) -> float:
        """The mean of all server and storage processes."""
        ingest_cores = self.workload.row_rate * _INGEST_SECONDS_PER_EVENT
        return self.request_cores + self.main_process_cores + ingest_cores + self.estimate("storage_cores")


def _get_graph_terms(scenario: Scenario) -> Terms:
    workload = scenario.workload
    return {"users": workload.user_count, "items": workload.item_count, "events": scenario.event_count}


def _get_item_list_terms(scenario: Scenario) -> Terms:
    """A list's length grows with the square root of its item's degree."""
    item_count = scenario.workload.item_count
    return {"items": item_count * WORD_SIZE, "root_degrees": math.sqrt(item_count * scenario.event_count) * WORD_SIZE}


def _get_merge_terms(scenario: Scenario) -> Terms:
    return {"read_events": scenario.read_event_count, "stored_events": scenario.stored_event_count}


def _get_written_terms(scenario: Scenario) -> Terms:
    """The fewer events a partition has per item, the more often an item's ID and totals are written."""
    items_per_event = scenario.workload.item_count * scenario.partition_count / scenario.event_count
    distinct_share = items_per_event / (items_per_event + _HALF_DISTINCT_RATIO)
    return _get_graph_terms(scenario) | {"repeated_items": scenario.event_count * distinct_share}


def _get_request_terms(scenario: Scenario) -> Terms:
    """A process pays for its batches, however few requests they hold."""
    layout, request_rate = scenario.layout, scenario.workload.requests_per_second
    process_count = min(layout.server_count * layout.process_count, request_rate * layout.batch_seconds)
    return {"requests": request_rate, "active_processes": process_count}


def _get_storage_terms(scenario: Scenario) -> Terms:
    storage_count = scenario.layout.storage_count
    return {
        "storage_nodes": storage_count,
        "stored_events": storage_count * scenario.workload.row_rate,
        "servers": scenario.layout.server_count,
    }


def _get_parallel_terms(scenario: Scenario) -> Terms:
    """A task computes and waits for transfers in turn. Every stage ends with a partly idle wave of tasks."""
    worker_count, partition_count = scenario.layout.worker_count, scenario.partition_count
    thread_count = min(worker_count * scenario.machine.core_count, partition_count)
    worker_bytes = 2 * scenario.build_network_bytes / min(worker_count, partition_count)
    busy_seconds = scenario.build_cpu_seconds / thread_count
    busy_seconds += worker_bytes / scenario.machine.network_bytes_per_second
    return {"busy_seconds": busy_seconds, "wave_seconds": busy_seconds * thread_count / partition_count}


def _get_fetched_operand_terms(scenario: Scenario) -> Terms:
    """Each task holds up to two blocks of an operand's rows."""
    reference_count = scenario.event_count / scenario.partition_count  # At most one per event.
    held_share = min(2 * scenario.layout.task_memory / BYTES_PER_REFERENCE / reference_count, 1)
    return {"held_references": scenario.running_event_count * held_share * scenario.remote_read_share}


# A quantity's terms may use the estimates of earlier quantities.
QUANTITIES: dict[str, Callable[[Scenario], Terms]] = {
    "user_list_bytes": lambda scenario: {"users": scenario.workload.user_count, "events": scenario.event_count},
    "user_id_bytes": lambda scenario: {"users": scenario.workload.user_count},
    "item_list_bytes": _get_item_list_terms,
    "item_id_bytes": lambda scenario: {"items": scenario.workload.item_count},
    "common_bytes": lambda scenario: {
        "clusters": scenario.cluster_count,
        "trending_items": min(scenario.workload.item_count, TRENDING_ITEM_COUNT),
    },
    "export_bytes": _get_graph_terms,
    "aggregate_bytes": lambda scenario: {"stored_events": scenario.stored_event_count},
    "written_bytes": _get_written_terms,  # All copies of a build's files, other than the aggregates.
    "engine_seconds": lambda scenario: {
        "requests": 1,
        "root_of_history": math.sqrt(min(scenario.event_count / scenario.workload.user_count, HISTORY_LIMIT)),
    },
    "request_process_cores": _get_request_terms,
    "storage_cores": _get_storage_terms,
    "merge_cpu_seconds": _get_merge_terms,
    "graph_cpu_seconds": _get_graph_terms,
    "operand_bytes": lambda scenario: {"events": scenario.event_count},
    "transfer_cpu_seconds": lambda scenario: {"network_bytes": scenario.build_network_bytes},
    "parallel_seconds": _get_parallel_terms,
    "training_seconds": lambda scenario: {"root_of_clusters": math.sqrt(scenario.cluster_count)},
    "base_worker_bytes": lambda scenario: {"processes": 1, "running_events": scenario.running_event_count},
    "fetched_operand_bytes": _get_fetched_operand_terms,
}

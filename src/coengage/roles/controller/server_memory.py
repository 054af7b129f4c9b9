"""The memory that a version may take on a server, and the event budget that follows from it.

See journal/decisions/memory/declared-memory.md.
"""

import math
from dataclasses import replace

from coengage.core.manifest import Manifest, VersionMemory
from coengage.core.memory_division import TOLERANCE
from coengage.etcd.membership import Members, NodeInfo
from coengage.publication.records import BuildInputs, GraphSummary, VersionRecord

MIN_REPLICAS_FOR_SWAP = 4  # Two then serve while the others swap.
_MIN_REPLICAS_TO_KEEP_SWAPS = 3  # So that the removal of a few servers doesn't halve the versions.
UNPRUNABLE_SHARE = 0.75  # Of the files' memory. The rest is for item lists, and for the growth until the next build.
_MAX_UNPRUNABLE_SHARE = 0.9  # Beyond it, a build is repeated.
_MIN_OBSERVED_SHARE = 0.5  # Of the unprunable files' memory. Smaller graphs don't predict the size of larger ones.
_MIN_BUDGET_RATIO = 0.25  # For a graph whose tables alone exceed the memory.


def add_restarting_servers(members: Members, current: VersionRecord | None) -> Members:
    """Count the servers as down that have left while `current` was served. A restart looks the same until it ends."""
    restarting = [node for node in members.departed if current and node.name in current.assignments]
    return members._replace(down=members.down + restarting)


def _list_servers(members: Members) -> list[NodeInfo]:
    """Servers that are down count too, so that they can load the next version when they return."""
    return [node for node in members.live + members.down if node.graph_memory]


def choose_swap_shard_count(members: Members, shard_count: int, previous_count: int) -> int:
    """Return `BuildStatus.swap_shard_count`. Another shard count ends the swaps, or the removal of servers."""
    min_replica_count = _MIN_REPLICAS_TO_KEEP_SWAPS if previous_count == shard_count else MIN_REPLICAS_FOR_SWAP
    return shard_count if len(_list_servers(members)) >= min_replica_count * shard_count else 0


def compute_version_memory(members: Members, resident_version_count: int) -> int | None:
    """Return the bytes that the smallest server has for one version."""
    return min((server.graph_memory // resident_version_count for server in _list_servers(members)), default=None)


def _scale_event_count(event_count: int, memory: VersionMemory, version_memory: int) -> int:
    """Return how many events fit in `version_memory`, if a graph of `event_count` events takes `memory`."""
    ratio = UNPRUNABLE_SHARE * (version_memory - memory.table_bytes) / max(memory.unprunable_bytes, 1)
    return max(int(event_count * max(ratio, _MIN_BUDGET_RATIO)), 1)


def choose_memory_budget(graph: GraphSummary | None, shard_count: int, version_memory: int | None) -> int | None:
    """Return the event budget that follows from the newest published `graph`, or None if the memory sets none."""
    if graph is None or graph.memory is None or version_memory is None or not graph.event_count:
        return None
    event_count = graph.event_count * min(shard_count, graph.shard_count) // graph.shard_count
    budget = _scale_event_count(event_count, graph.memory, version_memory)
    return budget if graph.memory.limits_events or _MIN_OBSERVED_SHARE * budget < graph.event_count else None


def choose_repeat_budget(manifest: Manifest, inputs: BuildInputs) -> int | None:
    """Return the lower event budget with which the build of `manifest` must be repeated, if it must."""
    memory, event_count = manifest.memory, min(manifest.event_count, inputs.event_budget)
    if memory is None or memory.limit is None or event_count <= inputs.aggregates.level_counts[0]:
        return None  # The last day's events always stay.
    is_complete = manifest.replicated_list_share == 1 and memory.total_bytes <= memory.limit
    if is_complete or memory.unprunable_bytes <= _MAX_UNPRUNABLE_SHARE * (memory.limit - memory.table_bytes):
        return None
    budget = _scale_event_count(event_count, memory, memory.limit)
    # If the first repeat was not enough, nodes leave much more slowly than events. Later builds raise the budget again.
    return budget if inputs.attempt_id == inputs.build_id else min(budget, (event_count + 1) // 2)


def choose_repeat_inputs(manifest: Manifest, inputs: BuildInputs, version_memory: int | None) -> BuildInputs | None:
    """Return the inputs with which the build of `manifest` must be repeated, if any. `version_memory` is current."""
    memory, repeat_inputs = manifest.memory, None
    if memory and version_memory and TOLERANCE * version_memory < min(memory.total_bytes, memory.limit or math.inf):
        manifest = manifest.model_copy(update={"memory": replace(memory, limit=version_memory)})
        inputs = repeat_inputs = replace(inputs, version_memory=version_memory)  # A smaller server has joined.
    if event_budget := choose_repeat_budget(manifest, inputs):
        return replace(inputs, event_budget=event_budget, is_memory_budget=True)
    return repeat_inputs


def mark_memory_budget(manifest: Manifest) -> Manifest:
    """Return `manifest` with the record that its event budget follows from the servers' memory."""
    memory = manifest.memory and replace(manifest.memory, limits_events=manifest.is_budget_binding)
    return manifest.model_copy(update={"memory": memory})

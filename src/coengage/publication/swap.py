"""Selects the servers that unload the current version, if the pending one doesn't fit beside it.

The first half of each shard's replicas swaps before the commit, and the other half after it.
See journal/decisions/publication/swap-by-halves.md.
"""

import math
from collections import Counter
from collections.abc import Collection, Mapping

from coengage.publication.records import ShardLoadState


def select_unloading_servers(
    selected_names: Collection[str],
    current: Mapping[str, ShardLoadState],
    pending: Mapping[str, ShardLoadState],
    *,
    is_covered: bool,
    may_stop_reads: bool,
) -> list[str] | None:
    """Return the servers to add to `selected_names`, or None if some shard of the pending version would get none.

    `current` and `pending` have the load states of all live servers. Half of each current shard's replicas keep
    serving, rounded down only if the pending version `is_covered`, and can take over. With `may_stop_reads`, each
    pending shard gets one server in any case.
    """
    replica_counts = Counter(state.shard for state in current.values())
    serving_names = {name for name, state in current.items() if state.phase == "ready" and name not in selected_names}
    serving_counts = Counter(current[name].shard for name in serving_names)

    def count_spare_replicas(name: str) -> float:
        shard = current[name].shard
        min_count = max((replica_counts[shard] + (not is_covered)) // 2, 1)
        return serving_counts[shard] - min_count if name in serving_names else math.inf

    groups: dict[int, dict[str, ShardLoadState]] = {}
    for name, state in sorted(pending.items()):
        groups.setdefault(state.shard, {})[name] = state
    added_names: list[str] = []
    # In rounds, because the shards of another shard count compete for the same spare replicas.
    for target_count in range(1, max((len(group) + 1) // 2 for group in groups.values()) + 1):
        for group in groups.values():
            others = [name for name in group if name not in selected_names and name not in added_names]
            others = [name for name in others if group[name].phase == "loading"]
            if len(group) - len(others) >= min(target_count, len(group) / 2):
                continue
            best = max((name for name in others if group[name].needs_unload), key=count_spare_replicas, default=None)
            if best and (count_spare_replicas(best) > 0 or (may_stop_reads and target_count == 1)):
                added_names.append(best)
                serving_counts[current[best].shard] -= best in serving_names
            elif target_count == 1:
                return None
    return added_names

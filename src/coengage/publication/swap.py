"""Selects the servers that unload the current version, if the pending one doesn't fit beside it.

The first half of each shard's replicas swaps before the commit, and the other half after it.
See journal/decisions/publication/swap-by-halves.md.
"""

import math
from collections import Counter
from collections.abc import Collection, Mapping

from coengage.core.placement import Location, count_colocated
from coengage.publication.records import ShardLoadState


def select_unloading_servers(
    selected_names: Collection[str],
    current: Mapping[str, ShardLoadState],
    pending: Mapping[str, ShardLoadState],
    locations: Mapping[str, Location],
    *,
    is_covered: bool,
    may_stop_reads: bool,
) -> list[str] | None:
    """Return the servers to add to `selected_names`, or None if some shard of the pending version would get none.

    `current` and `pending` have the load states of all live servers. Half of each current shard's replicas keep
    serving, rounded down only if the pending version `is_covered`, and can take over. Both halves are spread over the
    zones, even if that means waiting for a download. With `may_stop_reads`, each pending shard gets one server anyway.
    """
    replica_counts = Counter(state.shard for state in current.values())
    serving_names: dict[int, set[str]] = {shard: set() for shard in replica_counts}
    for name, state in current.items():
        if state.phase == "ready" and name not in selected_names:
            serving_names[state.shard].add(name)

    def count_spare_replicas(name: str) -> float:
        shard = current[name].shard
        min_count = max((replica_counts[shard] + (not is_covered)) // 2, 1)
        return len(serving_names[shard]) - min_count if name in serving_names[shard] else math.inf

    def rank_placement(name: str, first_half: Collection[str]) -> tuple[float, ...]:
        """The best server shares its zone with few of `first_half`, and with many of those that keep serving."""
        if name not in (siblings := serving_names[current[name].shard]):
            return (-math.inf,)
        first, second = (
            count_colocated(locations[name], map(locations.__getitem__, h)) for h in (first_half, siblings)
        )
        return first[0] - second[0], first[1] - second[1]

    def choose_server(others: list[str], first_half: Collection[str], is_required: bool) -> str | None:
        ranks = {
            name: rank_placement(name, first_half)
            for name in others
            if count_spare_replicas(name) > 0 and not pending[name].error
        }
        # A server that doesn't serve may leave at any time, but nothing waits for it.
        best_rank = min((rank for rank in ranks.values() if rank[0] > -math.inf), default=(0,))
        downloaded = [name for name in others if pending[name].needs_unload]
        best_names = [name for name in downloaded if name in ranks and ranks[name] <= best_rank]
        return max(best_names or (downloaded if is_required else ()), key=count_spare_replicas, default=None)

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
            if best := choose_server(others, group.keys() - others, may_stop_reads and target_count == 1):
                added_names.append(best)
                serving_names[current[best].shard].discard(best)
            elif target_count == 1:
                return None
    return added_names

"""Assignment of servers to shards. `servers` always has the locations of the live servers, by name.

See journal/decisions/publication/zones.md.
"""

import itertools
from collections.abc import Collection, Mapping

from coengage.core.placement import Location, count_colocated

_MIN_REPLICA_COUNT = 2  # With fewer, a restart or a swap stops a shard's reads.


def _group_servers(assignments: Mapping[str, int], servers: Collection[str], shard_count: int) -> list[list[str]]:
    groups: list[list[str]] = [[] for _ in range(shard_count)]
    for name in sorted(assignments.keys() & servers):
        groups[assignments[name]].append(name)
    return groups


def extend_assignments(
    assignments: Mapping[str, int], servers: Mapping[str, Location], shard_count: int
) -> dict[str, int]:
    """Give each of `servers` that has no assignment the shard with the fewest replicas, above all in its zone."""
    extended, groups = dict(assignments), _group_servers(assignments, servers, shard_count)
    for name in sorted(servers.keys() - assignments):
        ranks = [(len(group), count_colocated(servers[name], map(servers.__getitem__, group))) for group in groups]
        extended[name] = ranks.index(min(ranks))
        groups[extended[name]].append(name)
    return extended


def balance_assignments(
    preferred: Mapping[str, int], servers: Mapping[str, Location], shard_count: int
) -> dict[str, int]:
    """Spread `servers` evenly over the shards, and so those of each zone and host. Few leave their `preferred` one."""
    replica_count, spare_count = divmod(len(servers), shard_count)
    kept: dict[str, int] = {}
    for shard in range(shard_count):
        names = sorted(name for name in servers if preferred.get(name) == shard)
        has_spare = spare_count > 0 and len(names) > replica_count
        spare_count -= has_spare
        kept |= dict.fromkeys(names[: replica_count + has_spare], shard)
    assignments = extend_assignments(kept, servers, shard_count)
    groups = [{name: servers[name] for name in group} for group in _group_servers(assignments, servers, shard_count)]
    while sum(_exchange_servers(first, second) for first, second in itertools.permutations(groups, 2)):
        pass
    return {name: shard for shard, group in enumerate(groups) for name in group}


def _measure_colocation(*groups: Mapping[str, Location]) -> tuple[int, ...]:
    """Return how many replicas have all their siblings in their zone, and how many pairs share a zone, and a host."""
    rows = []
    for group in groups:
        for location in group.values():
            zone_count, host_count = count_colocated(location, group.values())
            rows.append((zone_count == len(group), zone_count, host_count))
    return tuple(map(sum, zip(*rows, strict=True)))


def _exchange_servers(first: dict[str, Location], second: dict[str, Location]) -> bool:
    """Exchange two servers between two shards, if that lowers their colocation. Return whether it did."""
    for name, location in list(first.items()):
        own_zone_count, own_host_count = count_colocated(location, first.values())
        zone_count, host_count = count_colocated(location, second.values())
        is_uneven = own_zone_count > zone_count + 1 or own_host_count > host_count + 1
        if is_uneven or (own_zone_count == len(first) > 1 and zone_count < len(second) - 1):
            for other_name, other_location in second.items():
                new_first, new_second = first | {other_name: other_location}, second | {name: location}
                del new_first[name], new_second[other_name]
                if _measure_colocation(new_first, new_second) < _measure_colocation(first, second):
                    first[other_name], second[name] = second.pop(other_name), first.pop(name)
                    return True
    return False


def lend_servers(
    assignments: Mapping[str, int],
    servers: Mapping[str, Location],
    shard_count: int,
    *,
    ready_names: Collection[str],
    costs: Mapping[str, int],
) -> dict[str, int]:
    """Move servers until each shard has two of `servers`, or one if they suffice only for that.

    Only the keys of `costs` move, those with the lowest value first. No shard loses its last one of `ready_names`.
    """
    lent, groups = dict(assignments), _group_servers(assignments, servers, shard_count)

    def is_spare(name: str, min_count: int) -> bool:
        group = groups[lent[name]]
        is_last_ready = [other for other in group if other in ready_names and lent[other] == assignments[other]] == [
            name
        ]
        return len(group) > min_count and not is_last_ready

    def get_rank(name: str, shard: int) -> tuple[object, ...]:
        source, target = ([servers[other] for other in groups[index]] for index in (lent[name], shard))
        zone_count, host_count = count_colocated(servers[name], source)
        return costs[name], count_colocated(servers[name], target), -len(source), -zone_count, -host_count, name

    for min_count in range(1, min(len(servers) // shard_count, _MIN_REPLICA_COUNT) + 1):
        for shard, group in enumerate(groups):
            if len(group) < min_count and (names := [name for name in costs if is_spare(name, min_count)]):
                name = min(names, key=lambda name: get_rank(name, shard))
                groups[lent[name]].remove(name)
                group.append(name)
                lent[name] = shard
    return lent

"""Which servers hold each shard of a version."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from coengage.publication.records import ServerReport


class ShardRoute(NamedTuple):
    """File service addresses. `ready` and `remote`, which are those in other zones, are subsets of `mapped`."""

    mapped: tuple[str, ...] = ()
    ready: tuple[str, ...] = ()
    remote: tuple[str, ...] = ()


def order_by_group(routes: Sequence[ShardRoute], own_address: str) -> list[list[str]]:
    """Return each shard's servers, first those of this zone, and among equals that of the group of `own_address`.

    The n-th servers of all shards, by address, form a group. Messages within a group share connections and packets.
    """
    shards = [sorted(route.mapped) for route in routes]
    group = next((addresses.index(own_address) for addresses in shards if own_address in addresses), 0)
    rotated = [[addresses[(group + step) % len(addresses)] for step in range(len(addresses))] for addresses in shards]
    return [sorted(addresses, key=route.remote.__contains__) for addresses, route in zip(rotated, routes, strict=True)]


def update_routes(
    routes: list[ShardRoute], version: int, reports: Collection[ServerReport], own_name: str
) -> list[ShardRoute]:
    """Return the route of each shard of `version`.

    A shard without a holder keeps its entry of `routes`: a server that is leaving, or is cut off
    from etcd, still answers shard reads.
    """
    updated = [ShardRoute()] * len(routes)
    own_zone = next((report.location.zone for report in reports if report.name == own_name), None)
    for report in reports:
        load_state = report.load_states.get(version)
        if load_state and load_state.phase != "loading" and not report.leaving:
            mapped, ready, remote = updated[load_state.shard]
            if load_state.phase == "ready":
                ready = (*ready, report.address)
            if report.location.zone != own_zone:
                remote = (*remote, report.address)
            updated[load_state.shard] = ShardRoute((*mapped, report.address), ready, remote)
    return [new if new.mapped else old for new, old in zip(updated, routes, strict=True)]

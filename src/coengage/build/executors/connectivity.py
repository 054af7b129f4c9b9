"""Finds the workers that a build must leave out, so that the others can all read each other's files."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from itertools import chain

from coengage.build.executor import Store
from coengage.build.executors.remote_store import COPY_COUNT, RemoteStore
from coengage.core.errors import UnavailableError

PROBE_DIRECTORY = "probe"  # It has no files.
PROBE_TIMEOUT = 5.0


def list_unreachable_peers(store: Store, peers: Sequence[str], index: int) -> list[str]:
    assert isinstance(store, RemoteStore)

    async def is_reachable(peer: str) -> bool:
        with contextlib.suppress(UnavailableError, TimeoutError):
            await asyncio.wait_for(store.exchange.client.list_files(peer, f"{PROBE_DIRECTORY}/"), PROBE_TIMEOUT)
            return True
        return False

    probes = {peer: asyncio.run_coroutine_threadsafe(is_reachable(peer), store.exchange.loop) for peer in peers}
    return [peer for peer, probe in probes.items() if not probe.result()]


def _select_unreachable_holders(missing_roles: Mapping[str, set[int]]) -> set[str]:
    """Return workers to remove, so that those that lack any one role are too few to hold all copies of a file."""
    counts = Counter(chain.from_iterable(missing_roles.values()))
    if max(counts.values(), default=0) < COPY_COUNT:
        return set()
    workers = {worker for worker, roles in missing_roles.items() if roles}
    if workers == missing_roles.keys():
        counts.clear()
        for worker in sorted(workers, key=lambda worker: (len(missing_roles[worker]), worker)):
            if all(counts[role] + 1 < COPY_COUNT for role in missing_roles[worker]):
                counts.update(missing_roles[worker])
                workers.remove(worker)
    return workers


def select_isolated_workers(
    unreachable_peers: Mapping[str, Collection[str]], role_addresses: Collection[set[str]] = ()
) -> set[str]:
    """Remove workers until no link between workers is broken, and the other roles reach a copy of each file.

    `role_addresses` has the addresses of the storage nodes, and of each shard's servers. Workers that lack a whole set
    are removed first, then those with the most broken links, then those that reach the fewest `role_addresses`.
    """

    def get_priority(worker: str) -> tuple[bool, int, int]:
        unreachable = other_nodes.intersection(unreachable_peers.get(worker, other_nodes))
        return bool(missing_roles.get(worker)), link_counts[worker], len(unreachable)

    other_nodes = set(chain.from_iterable(role_addresses))
    links = {
        frozenset((worker, peer))
        for worker, peers in unreachable_peers.items()
        for peer in set(peers) - other_nodes - {worker}
    }
    # No selection helps a role that all workers lack.
    roles = [nodes for nodes in role_addresses if not all(map(nodes.issubset, unreachable_peers.values()))]
    missing_roles = {
        worker: {index for index, nodes in enumerate(roles) if nodes.issubset(peers)}
        for worker, peers in unreachable_peers.items()
    }
    isolated_workers = _select_unreachable_holders(missing_roles)
    links = set(filter(isolated_workers.isdisjoint, links))
    while links:
        link_counts = Counter(chain.from_iterable(links))
        isolated_workers.add(worker := max(sorted(link_counts), key=get_priority))
        links = {link for link in links if worker not in link}
    return isolated_workers

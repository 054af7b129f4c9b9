"""Finds the workers that a build must leave out, so that the others can all read each other's files."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from itertools import chain

from coengage.build.executor import Store
from coengage.build.executors.remote_store import RemoteStore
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


def select_isolated_workers(unreachable_peers: Mapping[str, Collection[str]]) -> set[str]:
    """Remove the worker with the most broken links, until none is left."""
    links = {
        frozenset((worker, peer)) for worker, peers in unreachable_peers.items() for peer in peers if peer != worker
    }
    isolated_workers = set()
    while links:
        [(worker, _)] = Counter(sorted(chain.from_iterable(links))).most_common(1)
        isolated_workers.add(worker)
        links = {link for link in links if worker not in link}
    return isolated_workers

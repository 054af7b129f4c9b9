"""Records of the quorums that formed while storage nodes were absent. See journal/old-disk-recovery.md.

If a member of such a quorum had an old disk, an absent node holds commits that the cluster lacks.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Literal

import aiohttp
import msgspec
from aiohttp import web

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.files import write_atomically
from coengage.roles.storage.etcd_wal import LogPosition
from coengage.transport.peer_session import create_peer_session

_FORKS_PATH = "/etcd/forks"
_TIMEOUT = 1.0
ANNOUNCEMENT_SECONDS = 10.0  # Within this time, the sender of a fork may not report it yet.


class Fork(msgspec.Struct, frozen=True):
    position: LogPosition  # The end of the log from which the quorum continued.
    revision: int  # That log has at least this revision.
    absent_indexes: tuple[int, ...]  # In `cluster.storage_nodes`.
    format_version: Literal[1] = 1


class ForkReport(msgspec.Struct, frozen=True):
    forks: frozenset[Fork] = frozenset()
    is_salvaging: bool = False


class ForkRegistry:
    """The forks that this node knows. It stores one that it missed only after it has saved its own history."""

    def __init__(self, config: Config, directory: Path, is_salvaging: Callable[[], bool]) -> None:
        self._config, self._is_salvaging = config, is_salvaging
        self._own_index = config.cluster.storage_nodes.index(config.node.address)
        self.path = directory / "forks.json"
        self.routes = [web.get(_FORKS_PATH, self._serve_report), web.put(_FORKS_PATH, self._receive_fork)]
        self._announcement_times: dict[Fork, float] = {}
        self.forks: frozenset[Fork] = frozenset()
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            self.forks = msgspec.json.decode(self.path.read_bytes(), type=frozenset[Fork])

    def add_forks(self, forks: Iterable[Fork], replaced_forks: Iterable[Fork] = ()) -> None:
        min_time = time.monotonic() - ANNOUNCEMENT_SECONDS
        recent_forks = [fork for fork, received_at in self._announcement_times.items() if received_at > min_time]
        if (all_forks := self.forks.difference(replaced_forks).union(forks, recent_forks)) != self.forks:
            write_atomically(self.path, [msgspec.json.encode(all_forks)])
            self.forks = all_forks

    def select_missed(self, forks: Iterable[Fork]) -> list[Fork]:
        return [fork for fork in set(forks) - self.forks if self._own_index in fork.absent_indexes]

    async def announce_fork(self, fork: Fork) -> None:
        """Store `fork` on all storage nodes that it doesn't list as absent."""
        async with create_peer_session(self._config, _TIMEOUT) as session:
            for index, address in enumerate(self._config.cluster.storage_nodes):
                if index not in (self._own_index, *fork.absent_indexes):
                    await _send_request(session, "PUT", address, msgspec.json.encode(fork))
        self.add_forks([fork])

    async def collect_reports(self) -> dict[int, ForkReport]:
        """Return the reports by node index. Those of a majority, which is required, include every fork."""
        reports = {self._own_index: self._create_report()}

        async def request_report(index: int, address: str) -> None:
            with contextlib.suppress(UnavailableError):
                reports[index] = reports.get(index) or await _send_request(session, "GET", address)

        addresses = self._config.cluster.storage_nodes
        async with create_peer_session(self._config, _TIMEOUT) as session:
            await asyncio.gather(*map(request_report, range(len(addresses)), addresses))
        if len(reports) < self._config.cluster.majority:
            raise UnavailableError(f"only {len(reports)} of {len(addresses)} storage nodes answer")
        return reports

    def _create_report(self) -> ForkReport:
        return ForkReport(self.forks, self._is_salvaging())

    async def _serve_report(self, _: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(self._create_report()))

    async def _receive_fork(self, request: web.Request) -> web.Response:
        fork = msgspec.json.decode(await request.read(), type=Fork)
        self.add_forks([fork])
        self._announcement_times[fork] = time.monotonic()
        return await self._serve_report(request)


def unite_forks(reports: Mapping[int, ForkReport]) -> set[Fork]:
    """Return the cluster's forks. A node that was left behind may know others, which must not exclude anyone."""

    def unite_informed(forks: set[Fork]) -> set[Fork]:
        """Unite the reports of the nodes that have missed none of `forks`."""
        return {
            fork
            for index, report in reports.items()
            if not any(index in unknown.absent_indexes for unknown in forks - report.forks)
            for fork in report.forks
        }

    undisputed_forks = unite_informed({fork for report in reports.values() for fork in report.forks})
    return unite_informed(undisputed_forks)


async def _send_request(
    session: aiohttp.ClientSession, method: str, address: str, body: bytes | None = None
) -> ForkReport:
    try:
        async with session.request(method, f"http://{address}{_FORKS_PATH}", data=body) as response:
            return msgspec.json.decode(await response.read(), type=ForkReport)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
        raise UnavailableError(f"storage node {address} does not answer: {error!r}") from error

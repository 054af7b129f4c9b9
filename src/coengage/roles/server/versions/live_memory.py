"""Requests the version that frees a server's memory, or completes its live state.

See journal/decisions/memory/server-memory.md.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import NoReturn

import structlog

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.publication.commands import read_status
from coengage.publication.store import SERVER_BUILD_REQUEST_KEY, encode_record
from coengage.roles.server.feed.live_feed import LiveFeed
from coengage.roles.server.versions.available_memory import AvailableMemory, trim_heap
from coengage.roles.server.versions.memory_account import compute_limit_floor
from coengage.roles.server.versions.version_loader import VersionLoader

_CHECK_INTERVAL = 5.0
_MIN_REPAIR_INTERVAL, _MAX_REPAIR_INTERVAL = 10.0, 600.0  # It doubles while repaired versions are incomplete again.
_MAX_REPLAYED_SHARE = 0.8  # Of the limit. Beyond it, a replay would soon drop events again.
_logger = structlog.get_logger(__name__)


async def request_successor(
    etcd: EtcdClient, version: int, may_end_rollback: Callable[[int], bool] | None = None
) -> None:
    """Request a build if `version` is current, and no build is running, requested or waiting for its retry.

    If `version` is a rollback, `may_end_rollback` decides by the log offset of the graph that it replaced.
    """
    status = await read_status(etcd)
    build, current, previous = status.build, status.current, status.previous
    if (
        current
        and previous
        and current.graph.log_offset < previous.graph.log_offset
        and not (may_end_rollback and may_end_rollback(previous.graph.log_offset))
    ):
        return
    if current and current.version == version and build.state == "idle" and not build.failure_count:
        request, stored = (
            Put(SERVER_BUILD_REQUEST_KEY, encode_record(version)),
            await etcd.get(SERVER_BUILD_REQUEST_KEY),
        )
        if stored is None or stored.value != request.value:
            await etcd.txn(
                [Compare(request.key, "mod_revision", "==", stored.mod_revision if stored else 0)], [request]
            )


class LiveMemoryMonitor:
    def __init__(
        self, host: VersionLoader, etcd: EtcdClient, memory: AvailableMemory, request_replay: Callable[[int], None]
    ) -> None:
        """`request_replay` asks for a new version of the given version's graph. 0 withdraws the request."""
        self._host, self._etcd, self._memory, self._request_replay = host, etcd, memory, request_replay
        self._repaired_at, self._repair_interval = -2 * _MAX_REPAIR_INTERVAL, 0.0
        self._last_repair = 0, ""  # The version and the remedy.

    async def run(self, get_served_version: Callable[[], int]) -> NoReturn:
        while True:
            await asyncio.sleep(_CHECK_INTERVAL)
            await trim_heap()
            with contextlib.suppress(UnavailableError):
                await self.check_version(get_served_version())

    async def check_version(self, version: int) -> None:
        was_refused = self._host.refusal_time > self._repaired_at
        blocks_next_graph = self._host.has_refused_next_graph(version)
        if was_refused and not (blocks_next_graph and self._host.emptied_version == version):
            self._request_replay(0)
        if (feed := self._host.get_feed(version)) is None:
            return
        account, memory = feed.account, self._memory
        memory.update_sample()
        # The next version can also use the memory of the standby and of released files.
        free_bytes = memory.available_bytes + self._host.get_shared_bytes() - account.get_shared_bytes()
        spare_bytes = free_bytes - account.get_total_bytes() + account.get_replaced_bytes()
        spare_bytes -= account.compute_loading_margin()
        limit = account.get_event_limit()
        if spare_bytes < 0:  # Other processes use the memory that the limit assumes.
            limit = min(limit, compute_limit_floor(memory.total_bytes))
        can_replay = account.get_event_bytes() < _MAX_REPLAYED_SHARE * limit
        if account.get_drop_cause() and not can_replay:
            # The events that a rollback took out of the graph must not end it. Later ones would need a build anyway.
            await request_successor(self._etcd, version, account.has_many_events_after)
            if blocks_next_graph and 0 < _MAX_REPLAYED_SHARE * account.get_event_limit() <= account.get_event_bytes():
                # Otherwise, the events would keep out forever the only graph that frees their memory.
                self._host.emptied_version = version
                self._request_replay(version)
        elif 2 * account.get_event_bytes() >= limit or feed.has_inexact_removal():
            await request_successor(self._etcd, version)
        has_excess = account.has_excess_replaced_bytes(limit)
        if can_replay and has_excess and self._last_repair[0] != version:
            self._repaired_at = -2 * _MAX_REPAIR_INTERVAL  # Such replays are limited by the rate of the writes.
        if can_replay and self._is_repair_due(feed, has_excess):
            was_replay_refused = was_refused and self._last_repair == (version, "replay")
            if spare_bytes >= account.dropped_bytes and not (was_replay_refused and account.has_dropped_unread_events):
                self._record_repair(version, "replay")
                self._request_replay(version)
            elif account.has_dropped_unread_events:
                self._record_repair(version, "build")
                await request_successor(self._etcd, version)

    def _is_repair_due(self, feed: LiveFeed, has_excess: bool) -> bool:
        """Return whether the live state lacks rows for a cause that has ended, or holds too many replaced ones."""
        has_cause = read_clock() - feed.account.shortage_time < _CHECK_INTERVAL or feed.has_incomplete_stream()
        is_useful = (
            (feed.has_dropped_rows() and not has_cause) or has_excess or feed.account.has_repairable_attributes()
        )
        return is_useful and read_clock() - self._repaired_at >= self._repair_interval

    def _record_repair(self, version: int, remedy: str) -> None:
        _logger.info("requesting a version with a complete live state", version=version, remedy=remedy)
        is_repeated = read_clock() - self._repaired_at < 2 * max(self._repair_interval, 6 * _MIN_REPAIR_INTERVAL)
        interval = min(2 * self._repair_interval, _MAX_REPAIR_INTERVAL) if is_repeated else _MIN_REPAIR_INTERVAL
        self._repaired_at, self._repair_interval = read_clock(), interval
        self._last_repair = version, remedy

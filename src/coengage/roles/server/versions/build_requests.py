"""Requests the build that frees a server's live memory, or completes its live state."""

import asyncio
import contextlib
import math
from collections.abc import Callable
from typing import NoReturn

from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.live.fill_monitor import FillMonitor
from coengage.publication.commands import read_status
from coengage.publication.records import BuildStatus
from coengage.publication.store import BUILD_STATUS_KEY, SERVER_BUILD_REQUEST_KEY, decode_record, encode_record
from coengage.roles.server.feed.live_feed import LiveFeed
from coengage.roles.server.versions.version_loader import VersionLoader

_CHECK_INTERVAL = 5.0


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


async def _may_wrap_during_build(etcd: EtcdClient, monitor: FillMonitor) -> bool:
    """Read the last build's duration only if some duration would need a build."""
    stored = await etcd.get(BUILD_STATUS_KEY) if monitor.may_wrap_during_build(math.inf) else None
    build_seconds = decode_record(stored.value, BuildStatus).last_build_seconds if stored else None
    return build_seconds is not None and monitor.may_wrap_during_build(build_seconds)


async def check_live_state(etcd: EtcdClient, version: int, feed: LiveFeed) -> None:
    monitor = feed.fill_monitor
    if feed.has_inexact_removal() or monitor.needs_build() or await _may_wrap_during_build(etcd, monitor):
        # The events that a rollback took out of the graph must not end it. Later ones would need a build anyway.
        await request_successor(etcd, version, monitor.may_lose_events)


async def monitor_live_state(etcd: EtcdClient, host: VersionLoader, get_served_version: Callable[[], int]) -> NoReturn:
    while True:
        await asyncio.sleep(_CHECK_INTERVAL)
        with contextlib.suppress(UnavailableError):
            if feed := host.get_feed(version := get_served_version()):
                await check_live_state(etcd, version, feed)

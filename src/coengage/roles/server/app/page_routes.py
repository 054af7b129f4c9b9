"""The routes that exist for the status page: the traffic of all servers, and an example user."""

import asyncio
import itertools
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.membership import read_members
from coengage.log.archive.bundle import expand_bundles
from coengage.log.archive.store import Archive
from coengage.log.format.tombstones import Tombstones
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.read.reader import SegmentReader
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.app.log_scans import limit_log_scans
from coengage.roles.server.runtime.metrics import LATENCY_BOUNDS, Counter

_PEER_TIMEOUT = 1.0
_MAX_EXAMPLE_BLOCKS = 64


class ServerTraffic(Struct):
    """One server's totals since its start."""

    name: str
    clock_time: Annotated[float, Meta(description="Seconds on the server's monotonic clock.")]
    request_count: int
    error_count: int
    event_count: int
    latency_counts: Annotated[list[int], Meta(description="Requests up to each of latency_bounds, then above all.")]
    pool_lag_seconds: float | None


class Traffic(Struct):
    servers: Annotated[list[ServerTraffic], Meta(description="Those that answered.")]
    server_count: int
    latency_bounds: tuple[float, ...]


class ExampleUser(Struct):
    user_id: str | None


def _measure_traffic(context: ServerContext) -> ServerTraffic:
    metrics, serving = context.metrics.read_totals(), context.get_serving_status()
    return ServerTraffic(
        name=context.config.node.name,
        clock_time=read_clock(),
        request_count=sum(metrics.responses.values()),
        error_count=sum(count for status, count in metrics.responses.items() if status >= 500),
        event_count=metrics.counters[Counter.SAVED_EVENTS],
        latency_counts=metrics.latency_counts,
        pool_lag_seconds=serving.pool_lag_seconds if serving else None,
    )


def create_traffic_route(context: ServerContext) -> web.RouteDef:
    """Return the route of the file service through which other servers read this server's traffic."""

    async def report_traffic(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.msgpack.encode(_measure_traffic(context)))

    return web.get("/v1/traffic", report_traffic)


async def get_traffic(context: ServerContext) -> Traffic:
    """Return the request and event counters of every server."""

    async def fetch_traffic(address: str) -> ServerTraffic | None:
        try:
            value = await asyncio.wait_for(context.files.read_traffic(address), _PEER_TIMEOUT)
        except (UnavailableError, TimeoutError):
            return None
        return msgspec.convert(value, ServerTraffic)

    live, down = (
        [node.address for node in nodes if node.role == "server"] for nodes in (await read_members(context.etcd))[:2]
    )
    servers = await asyncio.gather(*map(fetch_traffic, live))
    return Traffic(list(filter(None, servers)), len(live + down), LATENCY_BOUNDS)


@limit_log_scans
async def get_example_user(context: ServerContext) -> ExampleUser:
    """Return the ID of a user with a recently saved event, or null."""
    catalog = await read_catalog(context.etcd)
    hash_key = await get_hash_key(context.etcd) if catalog.deletion_segments else b""
    archive = Archive(context.config)
    segments = catalog.event_segments or await expand_bundles(archive, catalog.bundles[-1:])
    blocks = (block for segment in reversed(segments) for block in segment.find_blocks(range(SLOT_COUNT)))
    for block in itertools.islice(blocks, _MAX_EXAMPLE_BLOCKS):
        slots = range(block.first_slot, block.first_slot + block.segment.block_width)
        reader = SegmentReader(context.files, context.config.cluster.storage_nodes, slots, archive=archive)
        deletions = await reader.read_deletions(catalog.deletion_segments, hash_key)
        tombstones = await asyncio.to_thread(Tombstones, hash_key, deletions)
        if events := await asyncio.to_thread(tombstones.remove_deleted, await reader.read_rows([block.segment])):
            return ExampleUser(events["user_id"][-1].as_py())
    return ExampleUser(None)

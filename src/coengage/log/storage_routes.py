"""A storage node's routes for the log: merges for the controller, and the relay for the servers."""

import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from coengage.cluster.clock import ClusterClock
from coengage.cluster.etcd import EtcdClient
from coengage.cluster.file_client import FileClient
from coengage.cluster.file_service import FileService
from coengage.cluster.peer_session import create_peer_session
from coengage.core.config import Config
from coengage.core.errors import CoengageError, UnavailableError
from coengage.log.merge import MergeRequest, is_merge_needed, merge_segments
from coengage.log.quorum import QuorumUploader
from coengage.log.relay import AppendRelay, TailRelay
from coengage.log.relay_channel import APPEND_PATH, TAIL_PATH, AppendRequest, TailRequest
from coengage.log.segment import WRITTEN_DIRECTORY, Segment

Request = TypeVar("Request")

_MERGE_PATH = "/v1/log/merges"
_BASE_TIMEOUT = 15.0
_MIN_BYTES_PER_SECOND = 2e6


def add_log_routes(service: FileService, config: Config, etcd: EtcdClient, files: FileClient) -> None:
    storage_nodes = config.cluster.storage_nodes
    uploader = QuorumUploader(files)

    async def handle_merge(http_request: web.Request) -> web.Response:
        request = msgspec.msgpack.decode(await http_request.read(), type=MergeRequest)
        segment = None
        if await is_merge_needed(files, storage_nodes, request):
            segment, blocks = await merge_segments(files, storage_nodes, request)
            await uploader.upload_file(segment.get_file(storage_nodes), blocks)
        return web.Response(body=msgspec.msgpack.encode(segment))

    @web.middleware
    async def reserve_merge_space(request: web.Request, handler: Handler) -> web.StreamResponse:
        """Refuse new events at twice the reserved space, so that merges can still write, and so free the disk."""
        name = request.match_info.get("name", "")
        if request.method == "PUT" and name.startswith(f"{WRITTEN_DIRECTORY}/"):
            size = (request.content_length or 0) + (config.node.reserved_disk_mib << 20)
            service.store.check_free_space(name, size)
        return await handler(request)

    service.application.middlewares.append(reserve_merge_space)
    append_relay = AppendRelay(config, etcd, uploader, ClusterClock(config, files))
    tail_relay = TailRelay(config, etcd, service.store)
    service.application.on_cleanup.extend([lambda _: uploader.close(), lambda _: tail_relay.close()])
    service.application.add_routes(
        [
            web.post(_MERGE_PATH, handle_merge),
            _create_relay_route(APPEND_PATH, AppendRequest, append_relay.handle_request),
            _create_relay_route(TAIL_PATH, TailRequest, tail_relay.handle_request),
        ]
    )


def _create_relay_route(
    path: str, request_type: type[Request], handle_request: Callable[[Request], Awaitable[msgspec.Struct]]
) -> web.RouteDef:
    decoder = msgspec.msgpack.Decoder(request_type)

    async def handle_connection(http_request: web.Request) -> web.StreamResponse:
        socket = web.WebSocketResponse(compress=False, max_msg_size=0)
        # A failure closes the connection, and the server continues without the relay.
        with contextlib.suppress(CoengageError, OSError):
            await socket.prepare(http_request)
            async for message in socket:
                await socket.send_bytes(msgspec.msgpack.encode(await handle_request(decoder.decode(message.data))))
        return socket if socket.prepared else web.Response()  # aiohttp can't close it after a failed handshake.

    return web.get(path, handle_connection)


async def request_merge(config: Config, address: str, request: MergeRequest) -> Segment | None:
    """Return the merged segment, synced on a majority but not committed, or None if no merge was needed."""
    timeout = _BASE_TIMEOUT + sum(segment.decoded_size for segment in request.inputs) / _MIN_BYTES_PER_SECOND
    try:
        async with (
            create_peer_session(config, timeout) as session,
            session.post(f"http://{address}{_MERGE_PATH}", data=msgspec.msgpack.encode(request)) as response,
        ):
            if not response.ok:
                raise UnavailableError(f"storage node {address} cannot merge: {await response.text()}")
            return msgspec.msgpack.decode(await response.read(), type=Segment | None)
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"storage node {address} cannot merge: {error!r}") from error

"""A storage node's routes for the log: merges for the controller, and the relay for the servers."""

import contextlib
import functools
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from coengage.config import Config
from coengage.core.errors import CoengageError
from coengage.etcd.client import EtcdClient
from coengage.log.format.segment import Segment
from coengage.log.maintenance.merge import MergeRequest
from coengage.log.maintenance.merge_client import MERGE_PATH, VERIFICATION_PATH
from coengage.log.relay.channel import APPEND_PATH, TAIL_PATH, AppendRequest, TailRequest
from coengage.log.relay.service import AppendRelay
from coengage.log.relay.tail_service import TailRelay
from coengage.log.tail.poller import EtcdPoller
from coengage.log.write.quorum import QuorumUploader
from coengage.roles.storage.local_files import StorageFileClient
from coengage.roles.storage.merge_service import MergeService
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.service import FileService
from coengage.transport.long_requests import create_long_route, run_with_heartbeats
from coengage.transport.send_window import ByteRate

Request = TypeVar("Request")


def add_log_routes(
    service: FileService, config: Config, etcd: EtcdClient, files: StorageFileClient, clock: ClusterClock
) -> None:
    uploader, merges = QuorumUploader(files), MergeService(config, etcd, files, service.store)
    poller = EtcdPoller(config, etcd)
    append_relay = AppendRelay(config, etcd, uploader, clock, poller)
    tail_relay = TailRelay(poller, service.store)
    service.application.on_cleanup.extend(
        [lambda _: uploader.close(), lambda _: merges.uploader.close(), lambda _: tail_relay.close()]
    )
    service.application.add_routes(
        [
            create_long_route(MERGE_PATH, MergeRequest, merges.run_merge),
            create_long_route(VERIFICATION_PATH, list[Segment], merges.verify_segments),
            merges.archive.running_writes.route,
            _create_relay_route(APPEND_PATH, AppendRequest, append_relay.handle_request, service.priority_traffic),
            _create_relay_route(TAIL_PATH, TailRequest, tail_relay.handle_request, service.priority_traffic),
        ]
    )


def _create_relay_route(
    path: str,
    request_type: type[Request],
    handle_request: Callable[[Request], Coroutine[Any, Any, msgspec.Struct]],
    traffic: ByteRate,
) -> web.RouteDef:
    decoder = msgspec.msgpack.Decoder(request_type)

    async def answer_message(message: bytes) -> bytes:
        try:
            return msgspec.msgpack.encode((await handle_request(decoder.decode(message)), traffic.get_rate()))
        except CoengageError as error:
            return msgspec.msgpack.encode(str(error))

    async def handle_connection(http_request: web.Request) -> web.StreamResponse:
        socket = web.WebSocketResponse(compress=False, max_msg_size=0)
        send_heartbeat = functools.partial(socket.send_bytes, b"")
        # The connection closes, and the server asks the next relay.
        with contextlib.suppress(OSError, aiohttp.WSMessageTypeError):
            await socket.prepare(http_request)
            while True:
                if not (request := await socket.receive_bytes()):  # It announces a large request.
                    await send_heartbeat()
                    request = await run_with_heartbeats(socket.receive_bytes(), send_heartbeat)
                response = await run_with_heartbeats(answer_message(request), send_heartbeat)
                traffic.record_bytes(len(request) + len(response))
                await socket.send_bytes(response)
        return socket if socket.prepared else web.Response()  # aiohttp can't close it after a failed handshake.

    return web.get(path, handle_connection)

"""A server's connection to a storage node's relay, and its messages. A server works without it, at more CPU."""

import asyncio
import contextlib
import math
import time
from typing import Generic, TypeAlias, TypeVar

import aiohttp
import msgspec
import structlog

from coengage.cluster.peer_session import create_peer_session
from coengage.core.config import Config
from coengage.core.tasks import cancel_tasks
from coengage.log.epoch import Epoch
from coengage.log.poller import Poll
from coengage.log.segment import Segment

APPEND_PATH, TAIL_PATH = "/v1/log/appends", "/v1/log/tail"
_CONNECT_TIMEOUT = 1.0
_RECONNECT_DELAY = 0.2
_RETRY_INTERVAL = 2.0
_FALLBACK_LIFETIME = 10.0  # A connection to any but the first storage node is renewed, so that servers regroup.

Response = TypeVar("Response")
RangeContents: TypeAlias = dict[tuple[str, int, int], memoryview]  # By file name, start and end.

logger = structlog.get_logger(__name__)


class AppendRequest(msgspec.Struct, array_like=True):
    epoch: Epoch
    segment: Segment
    block: memoryview


class AppendResponse(msgspec.Struct, array_like=True):
    offset: int
    lateness: float  # Seconds by which the next request should be earlier, to arrive with those of other servers.


class TailRequest(msgspec.Struct, array_like=True):
    after_revision: int
    slot_ranges: list[tuple[int, int]]


class TailResponse(msgspec.Struct, array_like=True):
    poll: Poll  # Its `started_at` counts from the arrival of the request.
    contents: RangeContents


class RelayChannel(Generic[Response]):
    """A WebSocket to the first storage node that accepts one. It carries one request at a time."""

    def __init__(self, config: Config, path: str, response_type: type[Response]) -> None:
        self._addresses, self._path = config.cluster.storage_nodes, path
        self._decoder = msgspec.msgpack.Decoder(response_type)
        self._session = create_peer_session(config, _CONNECT_TIMEOUT)
        self._socket: aiohttp.ClientWebSocketResponse | None = None
        self._connect_task: asyncio.Task[None] | None = None
        self._address = ""
        self._renewal_time = math.inf

    def ensure_connection(self) -> bool:
        """Return whether a request can be sent now. Connecting runs in the background, and delays no caller."""
        if self._connect_task is None or (self._socket is not None and time.monotonic() > self._renewal_time):
            self._reconnect(failed_address=None)
        return self._socket is not None

    async def send_request(self, request: msgspec.Struct, timeout: float) -> Response | None:
        """Call this after `ensure_connection` returned True. Return None on failure."""
        assert self._socket is not None
        try:
            async with asyncio.timeout(timeout):
                await self._socket.send_bytes(msgspec.msgpack.encode(request))
                return self._decoder.decode(await self._socket.receive_bytes())
        except (aiohttp.ClientError, aiohttp.WSMessageTypeError, OSError) as error:
            logger.info("log relay failed", address=self._address, path=self._path, error=repr(error))
            self._reconnect(failed_address=self._address)
            return None

    async def close(self) -> None:
        await cancel_tasks(self._connect_task)
        await self._session.close()

    def _reconnect(self, failed_address: str | None) -> None:
        self._connect_task = asyncio.create_task(self._replace_socket(self._socket, failed_address))
        self._socket = None

    async def _replace_socket(self, socket: aiohttp.ClientWebSocketResponse | None, failed_address: str | None) -> None:
        if socket is not None:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(socket.close(), _CONNECT_TIMEOUT)
        delay = _RECONNECT_DELAY if failed_address else 0.0
        while True:
            await asyncio.sleep(delay)
            for address in sorted(self._addresses, key=lambda address: address == failed_address):
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    self._socket = await self._session.ws_connect(f"http://{address}{self._path}", max_msg_size=0)
                    self._address = address
                    is_first = address == self._addresses[0]
                    self._renewal_time = math.inf if is_first else time.monotonic() + _FALLBACK_LIFETIME
                    return
            delay = _RETRY_INTERVAL

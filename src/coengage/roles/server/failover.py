"""A server whose log tail lags passes its reads to a current server, which never passes them on.

See journal/lagging-server.md.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import AsyncGenerator, Iterable

import aiohttp
import msgspec
from yarl import URL

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.tasks import start_task
from coengage.retrieval.requests import Request
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.request_queue import Batch
from coengage.roles.server.http.responses import get_json_response_head
from coengage.transport.peer_session import create_peer_session

FAILOVER_PORT_OFFSET = 2
PROBE_PATH, BATCH_PATH = "/current", "/batch"
LAGGING_STATUS = 421
_PROBE_COUNT = 8
_PROBE_INTERVAL = 0.5
_TIMEOUT = 0.25  # Of a probe, and of a connection attempt.
_READ_TIMEOUT = 1.0
_BULK_READ_TIMEOUT = 5.0
_PEER_ERRORS = (aiohttp.ClientError, OSError)


class ForwardedBatch(msgspec.Struct):
    min_version: int | None
    requests: list[Request]


class ForwardedResponses(msgspec.Struct):
    responses: list[bytes] = []
    degraded_count: int = 0
    is_stale: bool = False


class ReadForwarder:
    """Its methods raise UnavailableError if no current server answers. The caller then answers, with the flag."""

    def __init__(self, config: Config) -> None:
        self._own_address = config.node.address
        self._session = create_peer_session(config, _TIMEOUT)
        self._urls: list[str] = []
        self._current_urls: set[str] = set()
        self._probed_at = -math.inf
        self._has_probe_result = asyncio.Event()

    def set_servers(self, addresses: Iterable[str]) -> None:
        """`addresses` are the "host:port" of the file services of the servers that are ready."""
        parts = (address.rpartition(":") for address in set(addresses) - {self._own_address})
        self._urls = [f"http://{host}:{int(port) + FAILOVER_PORT_OFFSET}" for host, _, port in parts]
        self._current_urls.intersection_update(self._urls)

    async def forward_batch(self, batch: Batch, min_version: int | None) -> ForwardedResponses:
        body = msgspec.msgpack.encode(ForwardedBatch(min_version, batch.list_requests()))
        async with self._request("POST", BATCH_PATH, body, {}, _READ_TIMEOUT) as response:
            return msgspec.msgpack.decode(await response.read(), type=ForwardedResponses)

    async def forward_read(self, request: HttpRequest, is_bulk: bool) -> AsyncGenerator[bytes, None]:
        """Yield the chunks of a current server's successful response."""
        method, target = request.method.replace("HEAD", "GET"), f"{request.path}?{request.query.decode('latin-1')}"
        headers = {"content-encoding": "gzip"} if request.is_compressed() else {}
        timeout = _BULK_READ_TIMEOUT if is_bulk else _READ_TIMEOUT
        async with self._request(method, target, bytes(request.body), headers, timeout) as response:
            head = b"%b%d\r\n\r\n" % (get_json_response_head(), response.content_length or 0)
            async for chunk in response.content.iter_any():
                yield head + chunk
                head = b""

    @contextlib.asynccontextmanager
    async def _request(
        self, method: str, target: str, body: bytes, headers: dict[str, str], read_timeout: float
    ) -> AsyncGenerator[aiohttp.ClientResponse, None]:
        url = await self._choose_url()
        timeout = aiohttp.ClientTimeout(sock_connect=_TIMEOUT, sock_read=read_timeout)
        try:
            async with self._session.request(
                method, URL(url + target, encoded=True), data=body, headers=headers, timeout=timeout
            ) as response:
                if response.status == LAGGING_STATUS:
                    self._current_urls.discard(url)
                if response.status != 200:
                    raise UnavailableError(f"{url} answered with status {response.status}")
                yield response
        except _PEER_ERRORS as error:
            self._current_urls.discard(url)
            raise UnavailableError(f"{url} did not answer: {error!r}") from error

    async def _choose_url(self) -> str:
        if (elapsed := time.monotonic() - self._probed_at) > _PROBE_INTERVAL:
            self._probed_at = time.monotonic()
            if elapsed > 2 * _PROBE_INTERVAL:  # Under steady load, only the first requests of an outage wait.
                self._has_probe_result.clear()
            start_task(self._probe_servers())
        await self._has_probe_result.wait()
        if not self._current_urls:
            raise UnavailableError("no other server is current")
        return random.choice(list(self._current_urls))

    async def _probe_servers(self) -> None:
        urls = self._current_urls.union(random.sample(self._urls, min(len(self._urls), _PROBE_COUNT)))
        await asyncio.gather(*map(self._probe_server, urls))
        self._has_probe_result.set()

    async def _probe_server(self, url: str) -> None:
        try:
            async with self._session.get(url + PROBE_PATH, raise_for_status=True):
                self._current_urls.add(url)
                self._has_probe_result.set()
        except _PEER_ERRORS:
            self._current_urls.discard(url)

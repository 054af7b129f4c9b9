"""A server whose log tail lags passes its reads to a current server, which never passes them on.

See journal/decisions/requests/lagging-server.md.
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
from coengage.core.errors import Problem, UnavailableError
from coengage.core.tasks import start_task
from coengage.events.schema import MAX_BODY_BYTES
from coengage.retrieval.requests import Request
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.request_queue import Batch
from coengage.roles.server.http.responses import get_json_response_head
from coengage.transport.peer_session import create_peer_session

FAILOVER_PORT_OFFSET = 2
PROBE_PATH, BATCH_PATH = "/current", "/batch"
LAGGING_STATUS = 421
_INVALID_INPUT_STATUSES = 400, 413, 415
_PROBE_COUNT = 8
_PROBE_INTERVAL = 0.5
_MIN_RECHECK_INTERVAL = 0.05
_MAX_ATTEMPT_COUNT = 3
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
    invalid_rows: list[int] = []  # The indexes of the `responses` with status 400.


class PeerRefusalError(UnavailableError):
    """A peer has refused a request as invalid, with `problem`."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(problem.detail)
        self.problem = problem


class ReadForwarder:
    """Its methods raise UnavailableError if no current server answers. The caller then answers, with the flag."""

    def __init__(self, config: Config) -> None:
        self._own_address = config.node.address
        self._session = create_peer_session(config, _TIMEOUT)
        self._urls: list[str] = []
        self._current_urls: set[str] = set()
        self._probed_at = -math.inf
        self._has_probe_result = asyncio.Event()
        self._silent_urls: set[str] = set()  # Their last request timed out, so no read waits for their probes.
        self._recheck_lock = asyncio.Lock()
        self._next_recheck: asyncio.Task[None] | None = None
        self._rechecked_at = -math.inf

    def set_servers(self, addresses: Iterable[str]) -> None:
        """`addresses` are the "host:port" of the file services of the servers that are ready."""
        parts = (address.rpartition(":") for address in set(addresses) - {self._own_address})
        self._urls = [f"http://{host}:{int(port) + FAILOVER_PORT_OFFSET}" for host, _, port in parts]
        self._current_urls.intersection_update(self._urls)

    async def forward_batch(self, batch: Batch, min_version: int | None) -> ForwardedResponses:
        body = msgspec.msgpack.encode(ForwardedBatch(min_version, batch.list_requests()))
        if len(body) > MAX_BODY_BYTES:  # One request has under 2 MiB.
            del body
            middle = batch.size // 2
            first = await self.forward_batch(batch.select_rows(range(middle)), min_version)
            second = await self.forward_batch(batch.select_rows(range(middle, batch.size)), min_version)
            return ForwardedResponses(
                first.responses + second.responses,
                first.degraded_count + second.degraded_count,
                first.is_stale or second.is_stale,
                first.invalid_rows + [middle + row for row in second.invalid_rows],
            )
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
        timeout = aiohttp.ClientTimeout(sock_connect=_TIMEOUT, sock_read=read_timeout)
        failure_count = 0
        for _ in range(_MAX_ATTEMPT_COUNT + len(self._urls)):  # At a switch, many peers can start to forward too.
            url, response = await self._choose_url(), None
            try:
                async with self._session.request(
                    method, URL(url + target, encoded=True), data=body, headers=headers, timeout=timeout
                ) as response:
                    if response.status == 200:
                        yield response
                        return
                    if response.status in _INVALID_INPUT_STATUSES:
                        raise PeerRefusalError(msgspec.json.decode(await response.read(), type=Problem))
                    if response.status != LAGGING_STATUS:
                        raise UnavailableError(f"{url} answered with status {response.status}")
                    self._current_urls.discard(url)
            except _PEER_ERRORS as error:
                self._record_failure(url, error)
                failure_count += 1
                if response is not None or failure_count == _MAX_ATTEMPT_COUNT:
                    raise UnavailableError(f"{url} did not answer: {error!r}") from error
        raise UnavailableError("no current server answered")

    def _record_failure(self, url: str, error: Exception) -> None:
        self._current_urls.discard(url)
        if isinstance(error, TimeoutError):
            self._silent_urls.add(url)
        else:
            self._silent_urls.discard(url)

    async def _choose_url(self) -> str:
        if (elapsed := time.monotonic() - self._probed_at) > _PROBE_INTERVAL:
            self._probed_at = time.monotonic()
            if elapsed > 2 * _PROBE_INTERVAL:  # Under steady load, only the first requests of an outage wait.
                self._has_probe_result.clear()
            start_task(self._probe_servers(self._urls))
        await self._has_probe_result.wait()
        # A server may have caught up since its last probe.
        if not self._current_urls and not self._silent_urls.issuperset(self._urls):
            self._next_recheck = self._next_recheck or asyncio.create_task(self._recheck_servers())
            await asyncio.shield(self._next_recheck)
        if not self._current_urls:
            raise UnavailableError("no other server is current")
        return random.choice(list(self._current_urls))

    async def _recheck_servers(self) -> None:
        """Probe once for all reads that arrived before the probes start."""
        async with self._recheck_lock:
            await asyncio.sleep(max(self._rechecked_at + _MIN_RECHECK_INTERVAL - time.monotonic(), 0))
            self._next_recheck, self._rechecked_at = None, time.monotonic()
            await self._probe_servers([url for url in self._urls if url not in self._silent_urls])

    async def _probe_servers(self, candidates: list[str]) -> None:
        urls = self._current_urls.union(random.sample(candidates, min(len(candidates), _PROBE_COUNT)))
        await asyncio.gather(*map(self._probe_server, urls))
        self._has_probe_result.set()

    async def _probe_server(self, url: str) -> None:
        try:
            async with self._session.get(url + PROBE_PATH, raise_for_status=True):
                self._current_urls.add(url)
                self._silent_urls.discard(url)
                self._has_probe_result.set()
        except _PEER_ERRORS as error:
            self._record_failure(url, error)

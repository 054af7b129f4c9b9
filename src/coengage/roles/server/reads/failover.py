"""A server whose log tail lags passes its reads to a current server, which never passes them on.

See journal/decisions/requests/lagging-server.md.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import AsyncGenerator, Iterable, Sequence

import aiohttp
import msgspec
from yarl import URL

from coengage.config import Config
from coengage.core.binary_results import BINARY_MEDIA_TYPE
from coengage.core.errors import Problem, UnavailableError
from coengage.core.tasks import start_task
from coengage.events.schema import MAX_BODY_BYTES
from coengage.retrieval.requests import Request
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.request_queue import Batch
from coengage.roles.server.http.responses import get_json_response_head
from coengage.roles.server.versions.routes import ShardRoute
from coengage.transport.peer_session import create_peer_session

FAILOVER_PORT_OFFSET = 2
PROBE_PATH, BATCH_PATH = "/current", "/batch"
LAGGING_STATUS = 421
_INVALID_INPUT_STATUSES = 400, 413, 415
_PROBE_COUNT = 8
_PROBE_INTERVAL = 0.5
_RECHECK_INTERVAL, _MAX_RECHECK_BURST = 0.05, 100  # The mean seconds between rechecks, and how many may come sooner.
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
    unavailable_rows: list[int] = []  # Of the empty `responses`, whose shard did not answer.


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
        self._sibling_urls: list[str] = []  # The other replicas of this server's shard.
        self._current_urls: set[str] = set()
        self._probed_at = -math.inf
        self._has_probe_result = asyncio.Event()
        self._silent_urls: set[str] = set()  # Their last request timed out, so no read waits for their probes.
        self._recheck_lock = asyncio.Lock()
        self._next_recheck: asyncio.Task[None] | None = None
        self._recheck_urls: set[str] = set()  # Those that `_next_recheck` will probe.
        self._recheck_allowed_at = -math.inf

    def set_routes(self, routes: Sequence[ShardRoute]) -> None:
        """`routes` are those of all shards of all versions."""
        self._urls = self._list_urls(routes)
        self._sibling_urls = self._list_urls(route for route in routes if self._own_address in route.mapped)
        self._current_urls.intersection_update(self._urls)

    def _list_urls(self, routes: Iterable[ShardRoute]) -> list[str]:
        addresses = {address for route in routes for address in route.ready} - {self._own_address}
        parts = (address.rpartition(":") for address in addresses)
        return [f"http://{host}:{int(port) + FAILOVER_PORT_OFFSET}" for host, _, port in parts]

    async def forward_batch(self, batch: Batch, min_version: int | None, is_own_shard: bool) -> ForwardedResponses:
        """With `is_own_shard`, only this shard's replicas qualify, because another server would send `batch` back."""
        if is_own_shard and not self._sibling_urls:
            raise UnavailableError("this shard has no other replica")
        body = msgspec.msgpack.encode(ForwardedBatch(min_version, batch.list_requests()))
        if len(body) > MAX_BODY_BYTES:  # One request has under 2 MiB.
            del body
            middle = batch.size // 2
            first = await self.forward_batch(batch.select_rows(range(middle)), min_version, is_own_shard)
            second = await self.forward_batch(batch.select_rows(range(middle, batch.size)), min_version, is_own_shard)
            return ForwardedResponses(
                first.responses + second.responses,
                first.degraded_count + second.degraded_count,
                first.is_stale or second.is_stale,
                first.invalid_rows + [middle + row for row in second.invalid_rows],
                first.unavailable_rows + [middle + row for row in second.unavailable_rows],
            )
        async with self._request("POST", BATCH_PATH, body, {}, _READ_TIMEOUT, is_own_shard) as response:
            return msgspec.msgpack.decode(await response.read(), type=ForwardedResponses)

    async def forward_read(self, request: HttpRequest, is_bulk: bool) -> AsyncGenerator[bytes, None]:
        """Yield the chunks of a current server's successful response."""
        method, target = request.method.replace("HEAD", "GET"), f"{request.path}?{request.query.decode('latin-1')}"
        headers = {"content-encoding": "gzip"} if request.is_compressed() else {}
        headers |= {"accept": BINARY_MEDIA_TYPE} if request.prefers_binary() else {}
        timeout = _BULK_READ_TIMEOUT if is_bulk else _READ_TIMEOUT
        async with self._request(method, target, bytes(request.body), headers, timeout) as response:
            head = b"%b%d\r\n\r\n" % (get_json_response_head(response.content_type), response.content_length or 0)
            async for chunk in response.content.iter_any():
                yield head + chunk
                head = b""

    @contextlib.asynccontextmanager
    async def _request(
        self,
        method: str,
        target: str,
        body: bytes,
        headers: dict[str, str],
        read_timeout: float,
        is_own_shard: bool = False,
    ) -> AsyncGenerator[aiohttp.ClientResponse, None]:
        timeout = aiohttp.ClientTimeout(sock_connect=_TIMEOUT, sock_read=read_timeout)
        failure_count = 0
        for _ in range(_MAX_ATTEMPT_COUNT + len(self._urls)):  # At a switch, many peers can start to forward too.
            url, response = await self._choose_url(self._sibling_urls if is_own_shard else self._urls), None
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

    async def _choose_url(self, candidates: list[str]) -> str:
        if (elapsed := time.monotonic() - self._probed_at) > _PROBE_INTERVAL:
            self._probed_at = time.monotonic()
            if elapsed > 2 * _PROBE_INTERVAL:  # Under steady load, only the first requests of an outage wait.
                self._has_probe_result.clear()
            start_task(self._probe_servers(self._urls, self._current_urls))
        await self._has_probe_result.wait()
        if self._current_urls.isdisjoint(candidates):  # One may have caught up since its last probe.
            await self._recheck_servers(set(candidates) - self._silent_urls)
        if not (current_urls := self._current_urls.intersection(candidates)):
            raise UnavailableError("no other server is current")
        return random.choice(list(current_urls))

    async def _recheck_servers(self, urls: set[str]) -> None:
        """Probe `urls` now. Beyond the rate limit, return at once: in an outage of the log, every read gets here."""
        if urls and not self._next_recheck and (now := time.monotonic()) >= self._recheck_allowed_at:
            earliest = now - _MAX_RECHECK_BURST * _RECHECK_INTERVAL
            self._recheck_allowed_at = max(self._recheck_allowed_at, earliest) + _RECHECK_INTERVAL
            self._next_recheck = asyncio.create_task(self._run_recheck())
        if urls and self._next_recheck:
            self._recheck_urls |= urls
            await asyncio.shield(self._next_recheck)

    async def _run_recheck(self) -> None:
        """Probe once for all reads that arrived before the probes start."""
        async with self._recheck_lock:
            urls, self._recheck_urls, self._next_recheck = self._recheck_urls, set(), None
            await self._probe_servers(list(urls - self._silent_urls))

    async def _probe_servers(self, candidates: list[str], required_urls: Iterable[str] = ()) -> None:
        urls = {*required_urls, *random.sample(candidates, min(len(candidates), _PROBE_COUNT))}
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

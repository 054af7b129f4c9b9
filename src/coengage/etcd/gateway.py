"""Calls to etcd's JSON gateway, hedged across the storage nodes."""

import asyncio
import contextlib
import functools
import itertools
import random
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Generic, Literal, Self, TypeVar

import aiohttp
import msgspec
import structlog

from coengage.config import Config
from coengage.config.storage_nodes import compute_majority
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.tasks import cancel_tasks
from coengage.etcd.checksums import DamagedValueError
from coengage.etcd.cluster_record import ForeignClusterError
from coengage.etcd.connector import MAX_CONNECTIONS, EtcdConnector
from coengage.etcd.messages import Message
from coengage.transport.addresses import get_etcd_url
from coengage.transport.hedging import PeerError, Progress, run_hedged
from coengage.transport.peer_session import create_peer_session

Result = TypeVar("Result")

DEFAULT_TIMEOUT = 5.0
DAMAGE_REPORT_PATH = "/etcd/damage"  # A POST to a storage node says that its member returned a damaged value.

_Request = Message | Callable[[], Message]  # A function is called for each attempt.
RequestKind = Literal["read", "idempotent_write", "write", "maintenance"]
_HEDGE_DELAYS = {"read": 0.3, "idempotent_write": 0.7, "write": 3600.0, "maintenance": 3600.0}
# A follower drops the writes that it forwarded to a failed leader, so a longer wait rarely succeeds.
_UNHEDGED_TIMEOUT = 2.0
_REPORT_INTERVAL = 1.0
_OWN_RETRY_INTERVAL = 5.0  # A read then returns to the own member. Only a read can be hedged away from it quickly.
_MAX_PENDING_ATTEMPTS_PER_MEMBER = 2  # Per call. Each occupies one of the few connections.
_MAX_ABANDONED_READS_PER_MEMBER = MAX_CONNECTIONS // 2
# gRPC's INVALID_ARGUMENT, NOT_FOUND, FAILED_PRECONDITION and OUT_OF_RANGE: every member would refuse the request.
_REFUSAL_CODES = (3, 5, 9, 11)

logger = structlog.get_logger(__name__)


class UnknownOutcomeError(UnavailableError):
    """A write got no response. It may have been applied, or may be applied later."""


class CompactedRevisionError(UnavailableError):
    """The requested revision is older than the history that etcd keeps."""


class ResponseTooLargeError(UnavailableError):
    """The response exceeds the gateway's limit."""


class LeaseExpiredError(UnavailableError):
    """The request names a lease that no longer exists."""


@dataclass
class _Call(Generic[Result]):
    path: str
    body: bytes | Callable[[], Message]
    kind: RequestKind
    decode_response: Callable[[Message], Result]
    addresses: tuple[str, ...]  # Of the members, as of the call's start.
    first_index: int
    pending_counts: list[int]  # By member.
    unresolved_count: int = 0  # Attempts that a member may have applied.
    last_failure: str = "timeout"
    foreign_indexes: set[int] = field(default_factory=set)  # The members that belong to another cluster.

    def create_error(self, *_: object) -> UnavailableError:
        error_type = UnknownOutcomeError if self.unresolved_count and self.kind != "read" else UnavailableError
        return error_type(f"etcd request {self.path} failed: {self.last_failure}")


class EtcdGateway:
    """Every `timeout` is the total for all attempts."""

    def __init__(self, config: Config, addresses: Sequence[str], port_offset: int) -> None:
        self._config = config
        self._addresses = addresses or config.cluster.storage_nodes
        self._port_offset = port_offset
        if not self._addresses:
            raise InvalidInputError("cluster.storage_nodes is empty: `coengage init` writes a node's configuration")
        self._session = aiohttp.ClientSession(
            connector=EtcdConnector(config),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
        )
        self._preferred_index = 0 if addresses else random.randrange(len(self._addresses))
        self._own_retry_time = 0.0
        self._damage_reports: dict[str, asyncio.Task[None]] = {}  # By address, like the abandoned reads.
        self._abandoned_reads: dict[str, set[asyncio.Task[tuple[bool, Message]]]] = defaultdict(set)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await cancel_tasks(*self._damage_reports.values(), *itertools.chain(*self._abandoned_reads.values()))
        await self._session.close()

    async def call(
        self, path: str, request: _Request, kind: RequestKind = "read", timeout: float = DEFAULT_TIMEOUT
    ) -> Message:
        """Send `request` to the gateway route `/v3/<path>`."""
        return await self._send_request(path, request, kind, timeout, dict)

    async def _send_request(
        self, path: str, request: _Request, kind: RequestKind, timeout: float, decode: Callable[[Message], Result]
    ) -> Result:
        """If `decode` raises DamagedValueError, the member is reported, and its response counts as lost.

        A ForeignClusterError from `decode` ends the call once a majority of the members has caused one.
        """
        body = request if callable(request) else msgspec.json.encode(request)
        addresses, own_address = tuple(self._addresses), self._config.node.address
        # A storage node's own member is the only one that can't fail without it.
        if kind == "read" and own_address in addresses and time.monotonic() >= self._own_retry_time:
            self._preferred_index = addresses.index(own_address)
            self._own_retry_time = time.monotonic() + _OWN_RETRY_INTERVAL
        self._preferred_index %= len(addresses)
        call = _Call(path, body, kind, decode, addresses, self._preferred_index, [0] * len(addresses))
        attempts = (functools.partial(self._run_attempt, call, number) for number in itertools.count())
        try:
            async with asyncio.timeout(timeout):
                return await run_hedged(attempts, _HEDGE_DELAYS[kind], call.create_error)
        except TimeoutError:
            self._avoid_member(call.first_index)
            raise call.create_error() from None

    async def _run_attempt(self, call: _Call[Result], attempt_number: int, _: Progress) -> Result:
        index = (call.first_index + attempt_number) % len(call.addresses)
        if attempt_number >= len(call.addresses):
            await asyncio.sleep(0.05)
        if call.pending_counts[index] == _MAX_PENDING_ATTEMPTS_PER_MEMBER:
            raise PeerError
        call.pending_counts[index] += 1
        call.unresolved_count += 1
        try:
            async with asyncio.timeout(_UNHEDGED_TIMEOUT if call.kind == "write" else None):
                post = self._post_read if call.kind == "read" else self._post_body
                is_ok, message = await post(index, call)
            if is_ok and "error" not in message:
                result = call.decode_response(message)
                self._preferred_index = index
                return result
            _handle_error_response(call, message)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            call.last_failure = str(error) or type(error).__name__
            call.unresolved_count -= isinstance(error, aiohttp.ClientConnectorError)
        except ForeignClusterError as error:
            call.last_failure = str(error)
            call.unresolved_count -= 1
            call.foreign_indexes.add(index)
            if len(call.foreign_indexes) >= compute_majority(len(call.addresses)):
                raise
        except DamagedValueError as error:
            call.last_failure = str(error)
            if (address := call.addresses[index]) not in self._damage_reports or self._damage_reports[address].done():
                self._damage_reports[address] = asyncio.create_task(self._report_damage(address, str(error)))
        call.pending_counts[index] -= 1
        self._avoid_member(index)
        raise call.create_error() if call.kind == "write" and call.unresolved_count else PeerError()

    async def _post_body(self, index: int, call: _Call[Result]) -> tuple[bool, Message]:
        body = msgspec.json.encode(call.body()) if callable(call.body) else call.body
        url = get_etcd_url(self._config, call.addresses[index], self._port_offset)
        async with self._session.post(f"{url}/v3/{call.path}", data=body) as response:
            return response.ok, msgspec.json.decode(await response.read())

    async def _post_read(self, index: int, call: _Call[Result]) -> tuple[bool, Message]:
        """A cancelled read finishes in the background. Closing its connection would cost a slow member a handshake."""
        task = asyncio.create_task(self._post_body(index, call))
        abandoned_reads = self._abandoned_reads[call.addresses[index]]
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            delay = DEFAULT_TIMEOUT if len(abandoned_reads) < _MAX_ABANDONED_READS_PER_MEMBER else 0
            abandoned_reads.add(task)
            task.add_done_callback(abandoned_reads.discard)
            task.add_done_callback(lambda _: task.cancelled() or task.exception())
            asyncio.get_running_loop().call_later(delay, task.cancel)
            raise

    def _avoid_member(self, index: int) -> None:
        if self._preferred_index == index:
            self._preferred_index = (index + 1) % len(self._addresses)

    async def _report_damage(self, address: str, cause: str) -> None:
        logger.error("an etcd member is damaged", address=address, cause=cause)
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with create_peer_session(self._config, _REPORT_INTERVAL) as session:
                (await session.post(f"http://{address}{DAMAGE_REPORT_PATH}")).release()
        await asyncio.sleep(_REPORT_INTERVAL)


def _handle_error_response(call: _Call[Result], response: Message) -> None:
    """Record the failure in `call`, and raise it if no other member would answer differently."""
    cause = call.last_failure = str(response.get("message") or response.get("error"))
    if "not supported for learner" in cause:
        call.unresolved_count -= 1
    elif "has been compacted" in cause:
        raise CompactedRevisionError(cause)
    elif "received message larger than max" in cause and call.kind == "read":
        raise ResponseTooLargeError(cause)
    elif "lease not found" in cause:
        raise LeaseExpiredError(cause)
    elif response.get("code") in _REFUSAL_CODES:
        call.unresolved_count -= 1
        raise call.create_error()

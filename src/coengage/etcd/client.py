"""An etcd client over the JSON gateway, hedged across the storage nodes."""

import asyncio
import contextlib
import functools
import itertools
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal, Self

import aiohttp
import msgspec

from coengage.config import Config
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.etcd.connector import EtcdConnector
from coengage.etcd.messages import (
    Compare,
    Delete,
    KeyValue,
    Message,
    Operation,
    Put,
    Range,
    RangeResult,
    TxnResult,
    decode_range,
    decode_revision,
    decode_txn,
    encode_operation,
    get_prefix_end,
)
from coengage.transport.addresses import ETCD_CLIENT_PORT_OFFSET, get_etcd_url
from coengage.transport.hedging import PeerError, Progress, run_hedged

__all__ = [
    "CompactedRevisionError", "Compare", "Delete", "EtcdClient", "KeyValue", "LeaseExpiredError", "Operation", "Put",
    "Range", "RangeResult", "TxnResult", "UnknownOutcomeError", "get_prefix_end",
]  # fmt: skip

DEFAULT_TIMEOUT = 5.0
MAX_PAGE_SIZE = 500  # Keys per range request. The gateway of etcd 3.4 refuses a response above 4 MiB.

RequestKind = Literal["read", "idempotent_write", "write"]
_HEDGE_DELAYS = {"read": 0.3, "idempotent_write": 0.7, "write": 3600.0}
# A follower drops the writes that it forwarded to a failed leader, so a longer wait rarely succeeds.
_UNHEDGED_TIMEOUT = 2.0
# A new leader of etcd 3.4 drops read requests until its first commit, which blocks all of a member's reads for 7 s.
# A transaction that contains a write goes through the Raft log instead.
_STALLED_READ_SECONDS, _READ_STALL_DURATION = 1.2, 7.5
_EMPTY_WRITE = Delete("/absent")
_MAX_PENDING_ATTEMPTS_PER_MEMBER = 2  # Per call. Each occupies one of the few connections.
# gRPC's INVALID_ARGUMENT, NOT_FOUND, FAILED_PRECONDITION and OUT_OF_RANGE: every member would refuse the request.
_REFUSAL_CODES = (3, 5, 9, 11)


class UnknownOutcomeError(UnavailableError):
    """A write got no response. It may have been applied, or may be applied later."""


class CompactedRevisionError(UnavailableError):
    """The requested revision is older than the history that etcd keeps."""


class ResponseTooLargeError(UnavailableError):
    """The response exceeds the gateway's limit."""


class LeaseExpiredError(UnavailableError):
    """The request names a lease that no longer exists."""


@dataclass
class _Call:
    path: str
    body: bytes
    kind: RequestKind
    first_index: int
    pending_counts: list[int]  # By member.
    unresolved_count: int = 0  # Attempts that a member may have applied.
    last_failure: str = "timeout"

    def create_error(self, *_: object) -> UnavailableError:
        error_type = UnknownOutcomeError if self.unresolved_count and self.kind != "read" else UnavailableError
        return error_type(f"etcd request {self.path} failed: {self.last_failure}")


class EtcdClient:
    """Every `timeout` is the total for all attempts. All reads are linearizable."""

    def __init__(
        self, config: Config, addresses: Sequence[str] = (), port_offset: int = ETCD_CLIENT_PORT_OFFSET
    ) -> None:
        """Use the members on the storage nodes at `addresses`, or on all storage nodes."""
        self._config = config
        self._urls = [
            get_etcd_url(config, address, port_offset) for address in addresses or config.cluster.storage_nodes
        ]
        if not self._urls:
            raise InvalidInputError("cluster.storage_nodes is empty: `coengage init` writes a node's configuration")
        self._session = aiohttp.ClientSession(
            connector=EtcdConnector(config),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
        )
        self._has_selected_members = bool(addresses)
        self._reads_stalled_until = 0.0
        self._preferred_index = 0 if addresses else random.randrange(len(self._urls))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._session.close()

    async def range(self, key: str, *, timeout: float = DEFAULT_TIMEOUT, **options: Any) -> RangeResult:
        """Read `Range(key, **options)`."""
        response = await self._read("kv/range", Range(key, **options).encode(), timeout)
        if "responses" in response:
            return decode_txn(response).ranges[0]
        return decode_range(response, decode_revision(response))

    async def get(self, key: str, *, timeout: float = DEFAULT_TIMEOUT) -> KeyValue | None:
        return next(iter((await self.range(key, timeout=timeout)).items), None)

    async def put(self, key: str, value: bytes, *, lease: int = 0, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Return the write's revision. A hedged duplicate can be applied later: use `txn` where order matters."""
        return decode_revision(await self.call("kv/put", Put(key, value, lease).encode(), "idempotent_write", timeout))

    async def delete(self, key: str, *, prefix: bool = False, timeout: float = DEFAULT_TIMEOUT) -> None:
        await self.call("kv/deleterange", Delete(key, prefix).encode(), "idempotent_write", timeout)

    async def txn(
        self,
        compares: Sequence[Compare],
        success: Sequence[Operation],
        failure: Sequence[Operation] = (),
        *,
        idempotent: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> TxnResult:
        """Apply `success` if all `compares` hold, else `failure`. Writes are sent again only if `idempotent`."""
        request = {
            "compare": [compare.encode() for compare in compares],
            "success": [encode_operation(operation) for operation in success],
            "failure": [encode_operation(operation) for operation in failure],
        }
        if all(isinstance(operation, Range) for operation in (*success, *failure)):
            return decode_txn(await self._read("kv/txn", request, timeout))
        return decode_txn(await self.call("kv/txn", request, "idempotent_write" if idempotent else "write", timeout))

    async def grant_lease(self, ttl_seconds: int) -> int:
        return int((await self.call("lease/grant", {"TTL": ttl_seconds}, "idempotent_write"))["ID"])

    async def renew_lease(self, lease: int, *, timeout: float = DEFAULT_TIMEOUT) -> bool:
        """Return False if `lease` has expired."""
        response = await self.call("lease/keepalive", {"ID": str(lease)}, timeout=timeout)
        return int(response["result"].get("TTL", 0)) > 0

    async def revoke_lease(self, lease: int, *, timeout: float = DEFAULT_TIMEOUT) -> None:
        with contextlib.suppress(LeaseExpiredError):
            await self.call("lease/revoke", {"ID": str(lease)}, "idempotent_write", timeout)

    async def call(
        self, path: str, request: Message, kind: RequestKind = "read", timeout: float = DEFAULT_TIMEOUT
    ) -> Message:
        """Send `request` to the gateway route `/v3/<path>`."""
        call = _Call(path, msgspec.json.encode(request), kind, self._preferred_index, [0] * len(self._urls))
        attempts = (functools.partial(self._run_attempt, call, number) for number in itertools.count())
        try:
            async with asyncio.timeout(timeout):
                return await run_hedged(attempts, _HEDGE_DELAYS[kind], call.create_error)
        except TimeoutError:
            self._avoid_member(call.first_index)
            raise call.create_error() from None

    async def _read(self, path: str, request: Message, timeout: float) -> Message:
        """Call `path`. If that stalls, the response may be that of an equivalent transaction in the Raft log."""
        if self._has_selected_members or timeout <= _STALLED_READ_SECONDS:
            return await self.call(path, request, timeout=timeout)
        if time.monotonic() < self._reads_stalled_until:
            return await self.call("kv/txn", _add_empty_write(path, request), timeout=timeout)

        async def read_through_log(_: Progress) -> Message:
            response = await self.call(
                "kv/txn", _add_empty_write(path, request), timeout=timeout - _STALLED_READ_SECONDS
            )
            self._reads_stalled_until = time.monotonic() + _READ_STALL_DURATION
            return response

        attempts = [lambda _: self.call(path, request, timeout=timeout), read_through_log]
        return await run_hedged(attempts, _STALLED_READ_SECONDS, UnavailableError)

    async def _run_attempt(self, call: _Call, attempt_number: int, _: Progress) -> Message:
        index = (call.first_index + attempt_number) % len(self._urls)
        if attempt_number >= len(self._urls):
            await asyncio.sleep(0.05)
        if call.pending_counts[index] == _MAX_PENDING_ATTEMPTS_PER_MEMBER:
            raise PeerError
        call.pending_counts[index] += 1
        call.unresolved_count += 1
        try:
            async with (
                asyncio.timeout(_UNHEDGED_TIMEOUT if call.kind == "write" else None),
                self._session.post(f"{self._urls[index]}/v3/{call.path}", data=call.body) as response,
            ):
                message: Message = msgspec.json.decode(await response.read())
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            call.last_failure = str(error) or type(error).__name__
            call.unresolved_count -= isinstance(error, aiohttp.ClientConnectorError)
        else:
            if response.ok and "error" not in message:
                self._preferred_index = index
                return message
            _handle_error_response(call, message)
        call.pending_counts[index] -= 1
        self._avoid_member(index)
        raise call.create_error() if call.kind == "write" and call.unresolved_count else PeerError()

    def _avoid_member(self, index: int) -> None:
        if self._preferred_index == index:
            self._preferred_index = (index + 1) % len(self._urls)


def _add_empty_write(path: str, read: Message) -> Message:
    txn: Message = read if path == "kv/txn" else {"success": [{"request_range": read}], "failure": []}
    return txn | {"failure": [*txn["failure"], encode_operation(_EMPTY_WRITE)]}


def _handle_error_response(call: _Call, response: Message) -> None:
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

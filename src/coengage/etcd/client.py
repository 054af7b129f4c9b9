"""The etcd client: paginated reads and checksummed values, within one cluster."""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from typing import Any

import msgspec

from coengage.config import Config
from coengage.config.storage_nodes import StorageSet, compute_majority
from coengage.core.errors import UnavailableError
from coengage.core.identity import process_membership
from coengage.core.tasks import cancel_tasks
from coengage.etcd.checksums import DamagedValueError
from coengage.etcd.cluster_record import (
    CLUSTER_ID_KEY,
    CLUSTER_RECORD_KEY,
    STORAGE_SET_KEY,
    ForeignClusterError,
    check_cluster_format,
    check_storage_list,
    decode_cluster_record,
)
from coengage.etcd.gateway import (
    DAMAGE_REPORT_PATH,
    DEFAULT_TIMEOUT,
    CompactedRevisionError,
    EtcdGateway,
    LeaseExpiredError,
    RequestKind,
    ResponseTooLargeError,
    Result,
    UnknownOutcomeError,
)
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
    decode_raft_term,
    decode_txn,
    encode_operation,
    get_prefix_end,
)
from coengage.migrations.etcd_values import LegacyValueVotes
from coengage.transport.addresses import ETCD_CLIENT_PORT_OFFSET
from coengage.transport.hedging import Progress, run_hedged

__all__ = [
    "DAMAGE_REPORT_PATH", "CompactedRevisionError", "Compare", "Delete", "EtcdClient", "KeyValue", "LeaseExpiredError",
    "Operation", "Put", "Range", "RangeResult", "TxnResult", "UnknownOutcomeError", "get_prefix_end",
]  # fmt: skip

# A new leader of etcd 3.4 drops read requests until its first commit, which blocks all of a member's reads for 7 s.
# A transaction that contains a write goes through the Raft log instead.
_STALLED_READ_SECONDS, _READ_STALL_DURATION = 1.2, 7.5
_EMPTY_WRITE = Delete("/absent")


class EtcdClient(EtcdGateway):
    """All reads are linearizable. A `timeout` applies to each page of a read."""

    def __init__(
        self, config: Config, addresses: Sequence[str] = (), port_offset: int = ETCD_CLIENT_PORT_OFFSET
    ) -> None:
        """Use all storage nodes, and read or write keys only in the first cluster that answers.

        With `addresses`, use the members on those nodes, even if they belong to another cluster or to none yet.
        """
        super().__init__(config, addresses, port_offset)
        self._has_selected_members = bool(addresses)
        self._is_member_probe = len(addresses) == 1 and addresses is not config.cluster.storage_nodes
        self._reads_stalled_until = 0.0
        self._cluster_id = ""
        self._cluster_id_revision = 0  # `coengage recover` changes it.
        self._checksum_revision = math.inf  # The cluster record's revision. Older values may lack a checksum.
        self._highest_revision = 0  # Of the responses that were conditional on `_cluster_id_revision`.
        self._legacy_votes = LegacyValueVotes(config.cluster.majority)
        self._member_clients: dict[str, EtcdClient] = {}  # By address.

    async def close(self) -> None:
        for member in self._member_clients.values():
            await member.close()
        await super().close()

    async def read_from_majority(self, read: Callable[["EtcdClient"], Awaitable[Result]]) -> list[Result]:
        """Return the results of `read` on each member of a majority.

        No checksum shows that a damaged member omits a key, so a deletion that rests on a key's absence needs this.
        """

        async def read_member(member: EtcdClient) -> Result:
            member._cluster_id, member._cluster_id_revision = self._cluster_id, self._cluster_id_revision
            member._checksum_revision, member._highest_revision = self._checksum_revision, self._highest_revision
            member._legacy_votes = self._legacy_votes
            return await read(member)

        await self.read_cluster_id()
        for address in set(self._addresses) - self._member_clients.keys():
            self._member_clients[address] = EtcdClient(self._config, [address])
        tasks = [asyncio.create_task(read_member(self._member_clients[address])) for address in self._addresses]
        results, cause = [], ""
        try:
            for task in asyncio.as_completed(tasks):
                try:
                    results.append(await task)
                except (UnavailableError, ForeignClusterError) as error:
                    cause = str(error)
                if len(results) == compute_majority(len(tasks)):
                    return results
        finally:
            await cancel_tasks(*tasks)
        raise UnavailableError(f"only {len(results)} of {len(tasks)} etcd members answered: {cause}")

    async def read_cluster_id(self, timeout: float = DEFAULT_TIMEOUT) -> str:
        """Raise ForeignClusterError if this process or its list of storage nodes does not belong to the cluster."""
        if self._checksum_revision == math.inf:
            await process_membership.wait_until_joined(timeout)
            self._cluster_id = self._cluster_id or process_membership.identity.cluster_id
            known_version = self._config.cluster.storage_nodes.current.version
            reads = [Range(CLUSTER_RECORD_KEY), Range(CLUSTER_ID_KEY), Range(STORAGE_SET_KEY)]
            result = await self._read([], reads, [], timeout)
            if not (items := result.ranges[0].items):
                raise UnavailableError("no majority of the storage nodes has agreed on cluster.storage_nodes yet")
            check_cluster_format(record := decode_cluster_record(items[0].value))
            _check_cluster_id(record.identity.cluster_id, self._cluster_id)
            if self.adopt_storage_set(result.ranges[2]) < known_version:
                self._preferred_index += 1
                raise UnavailableError("an etcd member has a disk from before the last change of the storage set")
            check_storage_list(self._config, record.storage_nodes, "the cluster")
            self._cluster_id, self._checksum_revision = record.identity.cluster_id, items[0].create_revision
            if len(record.storage_nodes) == 1:  # No other member can confirm what 0.4.0 stored between two upgrades.
                self._checksum_revision = items[0].mod_revision
            self._cluster_id_revision = sum(item.mod_revision for item in result.ranges[1].items)
        return self._cluster_id

    def adopt_storage_set(self, result: RangeResult) -> tuple[int, int]:
        """Update `cluster.storage_nodes` from a read of STORAGE_SET_KEY, and return the version that was read."""
        storage_set = msgspec.json.decode(result.items[0].value, type=StorageSet) if result.items else StorageSet(())
        self._config.cluster.storage_nodes.adopt_set(storage_set)
        return storage_set.version

    async def refresh_storage_set(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        self.adopt_storage_set(await self.range(STORAGE_SET_KEY, timeout=timeout))

    async def range(self, key: str, *, timeout: float = DEFAULT_TIMEOUT, **options: Any) -> RangeResult:
        """Read `Range(key, **options)`."""
        return (await self.txn([], [Range(key, **options)], timeout=timeout)).ranges[0]

    async def get(self, key: str, *, timeout: float = DEFAULT_TIMEOUT) -> KeyValue | None:
        return next(iter((await self.range(key, timeout=timeout)).items), None)

    async def put(self, key: str, value: bytes, *, lease: int = 0, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Return the write's revision. A hedged duplicate can be applied later: use `txn` where order matters."""
        return (await self.txn([], [Put(key, value, lease)], idempotent=True, timeout=timeout)).revision

    async def delete(self, key: str, *, prefix: bool = False, timeout: float = DEFAULT_TIMEOUT) -> None:
        await self.txn([], [Delete(key, prefix)], idempotent=True, timeout=timeout)

    async def txn(
        self,
        compares: Sequence[Compare],
        success: Sequence[Operation],
        failure: Sequence[Range] = (),
        *,
        idempotent: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> TxnResult:
        """Apply `success` if all `compares` hold, else read `failure`. Writes are sent again only if `idempotent`.

        The later pages of a Range are read at the transaction's revision, so they include all of its writes.
        """
        if not self._has_selected_members:
            await self.read_cluster_id(timeout)
        reads = [operation for operation in success if isinstance(operation, Range)]
        if is_read_only := len(reads) == len(success):
            result = await self._read_first_pages(compares, reads, failure, timeout)
        else:
            kind: RequestKind = "idempotent_write" if idempotent else "write"
            result = await self._send_txn(compares, success, failure, kind, timeout)
        try:
            for read, pages in zip(reads if result.succeeded else failure, result.ranges, strict=True):
                await self._append_remaining_pages(read, pages, timeout)
        except UnavailableError as error:
            if is_read_only:
                raise
            raise UnknownOutcomeError(str(error)) from error
        return result

    async def grant_lease(self, ttl_seconds: int) -> int:
        """etcd's own IDs are consecutive, so one flipped bit could attach a key to another existing lease."""

        def create_request() -> Message:  # With the same ID, a late attempt could recreate the lease without its keys.
            return {"ID": str(1 << 62 | secrets.randbits(62)), "TTL": ttl_seconds}

        return int((await self.call("lease/grant", create_request, "idempotent_write"))["ID"])

    async def renew_lease(self, lease: int, *, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Return etcd's Raft term at the renewal, or 0 if `lease` has expired."""
        response = await self.call("lease/keepalive", {"ID": str(lease)}, timeout=timeout)
        return decode_raft_term(response["result"]) if int(response["result"].get("TTL", 0)) > 0 else 0

    async def revoke_lease(self, lease: int, *, timeout: float = DEFAULT_TIMEOUT) -> None:
        with contextlib.suppress(LeaseExpiredError):
            await self.call("lease/revoke", {"ID": str(lease)}, "idempotent_write", timeout)

    async def _append_remaining_pages(self, read: Range, result: RangeResult, timeout: float) -> None:
        page = result
        while result.more and not read.limit:
            end, revision = get_prefix_end(read.key) if read.prefix else read.end, read.revision or result.revision
            start, page_size = f"{page.items[-1].key}\0", len(page.items)
            remainder = replace(read, key=start, prefix=False, end=end, revision=revision, page_size=page_size)
            (page,) = (await self._read_first_pages([], [remainder], [], timeout)).ranges
            result.items += page.items
            result.more = page.more

    async def _read_first_pages(
        self, compares: Sequence[Compare], success: Sequence[Range], failure: Sequence[Range], timeout: float
    ) -> TxnResult:
        """Halve the pages while the response is too large: the gateway of etcd 3.4.16 refuses one above 4 MiB."""
        while True:
            try:
                return await self._read(compares, success, failure, timeout)
            except ResponseTooLargeError:
                if all(read.page_size == 1 for read in (*success, *failure)):
                    raise
                success, failure = _halve_pages(success), _halve_pages(failure)

    async def _read(
        self, compares: Sequence[Compare], success: Sequence[Range], failure: Sequence[Range], timeout: float
    ) -> TxnResult:
        """Send a transaction without writes. If that stalls, send an equivalent one through the Raft log."""
        if self._is_member_probe or timeout <= _STALLED_READ_SECONDS:
            return await self._send_txn(compares, success, failure, "read", timeout)
        logged_failure: list[Operation] = [_EMPTY_WRITE, *failure]
        if time.monotonic() < self._reads_stalled_until:
            return await self._send_txn(compares, success, logged_failure, "read", timeout)

        async def read_through_log(_: Progress) -> TxnResult:
            result = await self._send_txn(compares, success, logged_failure, "read", timeout - _STALLED_READ_SECONDS)
            self._reads_stalled_until = time.monotonic() + _READ_STALL_DURATION
            return result

        attempts = [lambda _: self._send_txn(compares, success, failure, "read", timeout), read_through_log]
        return await run_hedged(attempts, _STALLED_READ_SECONDS, UnavailableError)

    async def _send_txn(
        self,
        compares: Sequence[Compare],
        success: Sequence[Operation],
        failure: Sequence[Operation],
        kind: RequestKind,
        timeout: float,
    ) -> TxnResult:
        # A damaged value fails a comparison on one member only. Reading it verifies its checksum.
        failure_read_count = sum(isinstance(operation, Range) for operation in failure)
        failure = [*failure, *(Range(compare.key) for compare in compares if compare.target == "value")]
        # Another cluster at the same addresses fails the first comparison, so it applies no write and returns its ID.
        if cluster_id := self._cluster_id:
            compares = [Compare(CLUSTER_ID_KEY, "value", "==", cluster_id.encode()), *compares]
            failure = [*failure, Range(CLUSTER_ID_KEY)]
        if id_revision := self._cluster_id_revision:
            compares = [Compare(CLUSTER_ID_KEY, "mod_revision", "==", id_revision), *compares]
        known_revision, regressed_member_ids = self._highest_revision, set()

        def decode_response(response: Message) -> TxnResult:
            try:
                result = decode_txn(response, success, failure, self._checksum_revision)
            except DamagedValueError:
                self._legacy_votes.add_response(response)
                result = decode_txn(response, success, failure, self._checksum_revision)
            if cluster_id and not result.succeeded:
                if not (items := result.ranges.pop().items):
                    raise DamagedValueError(f"{CLUSTER_ID_KEY} is missing")
                _check_cluster_id(items[0].value.decode(), cluster_id)
                if id_revision and items[0].mod_revision != id_revision:
                    raise _request_restart("`coengage recover` has run since this process connected")
            if result.revision < known_revision:
                cause = f"etcd answered with revision={result.revision} after this process saw {known_revision}"
                regressed_member_ids.add(response["header"]["member_id"])
                is_majority = len(regressed_member_ids) >= self._config.cluster.majority
                raise _request_restart(cause) if is_majority else DamagedValueError(cause)
            if not result.succeeded:
                del result.ranges[failure_read_count:]
            return result

        request = {
            "compare": [compare.encode() for compare in compares],
            "success": [encode_operation(operation) for operation in success],
            "failure": [encode_operation(operation) for operation in failure],
        }
        deadline = time.monotonic() + timeout
        result = await self._send_request("kv/txn", request, kind, timeout, decode_response)
        if id_revision and result.revision > self._highest_revision:
            if len(self._config.cluster.storage_nodes) <= 2:  # One of two may just have been removed.
                await self._wait_until_synced(result.raft_term, kind, deadline - time.monotonic())
            self._highest_revision = max(self._highest_revision, result.revision)
        return result

    async def _wait_until_synced(self, raft_term: int, kind: RequestKind, timeout: float) -> None:
        """A sole member answers before it syncs an entry, but syncs it before it applies a later one.

        That concerns etcd before 3.4.21: https://github.com/etcd-io/etcd/issues/14370.
        """
        try:
            response = await self.call("kv/deleterange", _EMPTY_WRITE.encode(), "idempotent_write", timeout)
            if decode_raft_term(response) != raft_term:
                raise UnavailableError("etcd restarted during the request")
        except UnavailableError as error:
            raise (UnavailableError if kind == "read" else UnknownOutcomeError)(str(error)) from error


def _request_restart(cause: str) -> UnknownOutcomeError:
    process_membership.is_restart_requested.set()
    return UnknownOutcomeError(f"{cause}: it must restart")


def _halve_pages(reads: Sequence[Range]) -> list[Range]:
    return [replace(read, page_size=(read.page_size + 1) // 2) for read in reads]


def _check_cluster_id(cluster_id: str, expected_id: str) -> None:
    if expected_id and cluster_id != expected_id:
        raise ForeignClusterError(
            f"the storage nodes now hold cluster {cluster_id}, but this process belongs to {expected_id}: restart it"
        )

"""Saves at most one copy of a request that has a write ID, and none once its client has cancelled the ID.

An ID starts with its call's deadline on the cluster's clock. No commit starts after that, so its key can expire.
"""

import re
from collections.abc import Sequence

from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.etcd.client import Compare, Delete, EtcdClient, KeyValue, Operation, Put, Range, get_prefix_end
from coengage.log.format.segment import Segment
from coengage.log.metadata.read_only import PRIMARY_CONDITION, check_primary
from coengage.log.write.commit_checks import CommitCheck
from coengage.log.write.origin import SettledWritesError, WriteOrigin
from coengage.transport.cluster_clock import ClusterTime

_IDS_PREFIX = "/log/write-ids-v1/"  # + write ID. The mod_revision of a saved write's key is its offset.
_CONTEXT_SUFFIX, _RESULT_SUFFIX = "/context", "/result"  # They follow the key of a write ID, and so expire with it.
_SAVED, _CANCELLED = b"saved", b"cancelled"  # The path of the request follows _SAVED.
ID_PATTERN = re.compile(r"[0-9]{15}-[0-9a-f]{16}")
_RETENTION_MS = 240_000  # After the deadline. It exceeds EPOCH_TIMEOUT, which ends a paused writer's commit.
_MAX_SKEW_MS = 10_000  # Between the clocks of a primary and its follower.
_MAX_TIMEOUT_MS = 3_600_000
_MAX_CANCELLATION_MS = 86_400_000  # A write with a later deadline is refused for 23 hours without any key.
_INVALID_DEADLINE_MS = 10**13  # In 2286. Release 0.5.1 stored the cancellations of such deadlines.


def validate_write_id(write_id: str) -> str:
    if not ID_PATTERN.fullmatch(write_id):
        raise InvalidInputError(f"a write ID must match {ID_PATTERN.pattern}, got {write_id!r:.100}")
    return write_id


def _get_deadline_ms(write_id: str) -> int:
    return int(write_id.partition("-")[0])


def create_id_expiry(now_ms: int) -> Delete:
    return Delete(_IDS_PREFIX, end=f"{_IDS_PREFIX}{max(now_ms - _RETENTION_MS, 0):015d}")


def get_context_key(write_id: str) -> str:
    """Return the key of the state that the saved copy of a command has read."""
    return _IDS_PREFIX + write_id + _CONTEXT_SUFFIX


def get_result_key(write_id: str, path: str) -> str:
    """Return the key of the response to a command that has succeeded."""
    return _IDS_PREFIX + write_id + _RESULT_SUFFIX + path


async def cancel_write_ids(etcd: EtcdClient, write_ids: Sequence[str], now: ClusterTime) -> int:
    """Return an offset above which no write with one of `write_ids` is saved. Every stored key expires."""
    deadlines_ms = {write_id: _get_deadline_ms(validate_write_id(write_id)) for write_id in write_ids}
    operations: list[Operation] = [
        Put(_IDS_PREFIX + write_id, _CANCELLED)
        for write_id, deadline_ms in deadlines_ms.items()
        if now.expiry_ms - _RETENTION_MS <= deadline_ms <= now.latest_ms + _MAX_CANCELLATION_MS
    ]
    invalid_keys = Delete(f"{_IDS_PREFIX}{_INVALID_DEADLINE_MS:015d}", end=f"{_IDS_PREFIX}:")  # ":" follows "9".
    operations += [create_id_expiry(now.expiry_ms), invalid_keys]
    while not (result := await etcd.txn([PRIMARY_CONDITION], operations, idempotent=True)).succeeded:
        await check_primary(etcd)
    return result.revision


async def read_write_ids(etcd: EtcdClient, after_revision: int, last_revision: int, now_ms: int) -> dict[str, bytes]:
    """Return the outcomes within a range of revisions that a retry can still meet. Builds belong to one cluster."""
    first_key, end_key = f"{_IDS_PREFIX}{now_ms - _MAX_SKEW_MS:015d}", get_prefix_end(_IDS_PREFIX)
    items = (await etcd.range(first_key, end=end_key, min_mod_revision=after_revision + 1)).items
    values = {item.key.removeprefix(_IDS_PREFIX): item.value for item in items if item.mod_revision <= last_revision}
    return {key: value for key, value in values.items() if ID_PATTERN.fullmatch(key) and not value.endswith(b"/builds")}


def encode_write_ids(outcomes: Sequence[tuple[str, bytes]], now: ClusterTime) -> list[Operation]:
    """Return the writes that give a follower the items of `read_write_ids`."""
    min_deadline_ms = now.expiry_ms - _RETENTION_MS
    puts = [Put(_IDS_PREFIX + key, value) for key, value in outcomes if _get_deadline_ms(key) >= min_deadline_ms]
    return [*puts, create_id_expiry(now.expiry_ms)]


def _create_refusal(item: KeyValue) -> Exception:
    if item.value == _CANCELLED:
        return UnavailableError("the client cancelled the write")
    path = item.value.removeprefix(_SAVED).decode()
    return InvalidInputError(f"the write ID belongs to a request to {path=}: generate an ID for each write")


class WriteIdCheck(CommitCheck):
    def __init__(self, etcd: EtcdClient, origins: Sequence[WriteOrigin], now: ClusterTime) -> None:
        """The write IDs of `origins` are empty or distinct. Raise SettledWritesError for late ones."""
        self._etcd, write_ids = etcd, [origin.write_id for origin in origins]
        self._values = [_SAVED + origin.path.encode() for origin in origins]
        self._keys = {index: _IDS_PREFIX + write_id for index, write_id in enumerate(write_ids) if write_id}
        self._expiry = create_id_expiry(now.expiry_ms)
        timeouts_ms = {index: _get_deadline_ms(write_ids[index]) - now.earliest_ms for index in self._keys}
        refusals: dict[int, int | Exception] = {
            index: UnavailableError(f"the write ID's deadline is in {timeout_ms} ms, expected 0 to {_MAX_TIMEOUT_MS}")
            for index, timeout_ms in timeouts_ms.items()
            if not 0 <= timeout_ms <= _MAX_TIMEOUT_MS
        }
        if refusals:
            raise SettledWritesError(refusals)

    def get_conditions(self) -> list[Compare]:
        return [Compare(key, "version", "==", 0) for key in self._keys.values()]

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        # A deletion with a later time would erase the events that its client dates after the call's timeout.
        refusals: dict[int, int | Exception] = {
            index: UnavailableError("the write ID's deadline passed before the commit")
            for index, key in self._keys.items()
            if segment is not None and segment.acknowledged_at > _get_deadline_ms(key.removeprefix(_IDS_PREFIX))
        }
        if refusals:
            raise SettledWritesError(refusals)
        puts = [Put(key, self._values[index]) for index, key in self._keys.items()]
        return [*puts, self._expiry] if puts else []

    async def refresh_conditions(self) -> bool:
        if not self._keys:
            return False
        result = await self._etcd.txn([], [Range(key) for key in self._keys.values()])
        outcomes: dict[int, int | Exception] = {
            index: item.mod_revision if item.value == self._values[index] else _create_refusal(item)
            for index, read in zip(self._keys, result.ranges, strict=True)
            for item in read.items
        }
        if outcomes:
            raise SettledWritesError(outcomes)
        return False

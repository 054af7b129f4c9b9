"""Keeps a delayed write from following a later directive on the same user or item. See journal/late-writes.md.

Each commit of directives stores a fence under its time. Each commit requires that its writer has compared its IDs
with all fences since its arrival, so a transaction that waited in a paused process fails.
"""

from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.errors import UnavailableError
from coengage.core.ids import hash_ids
from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import Compare, Delete, EtcdClient, Operation, Put, get_prefix_end
from coengage.events.schema import Action
from coengage.log.segment import Segment, decode_blocks
from coengage.transport.cluster_clock import ClusterClock

_FENCES_PREFIX = "/log/fences/"  # + commit time/file name.
_FENCES_END = get_prefix_end(_FENCES_PREFIX)
# A client hedges no earlier than this, so a directive within this time of a write is concurrent with it.
_CONCURRENCY_MS = 300
_RETENTION_MS = 120_000
_MAX_CLOCK_ERROR_MS = 3000
MAX_ID_COUNT = 20_000  # A larger commit fences all IDs.


class LateWriteError(UnavailableError):
    """The write's client may have abandoned it, and then sent a directive that it must not undo."""


class _Fence(msgspec.Struct, array_like=True):
    id_hashes: bytes | None
    format_version: Literal[1] = 1


class FencedWrite:
    def __init__(self, segment: Segment, blocks: list[Buffer], arrival_ms: int, checked_revision: int = 0) -> None:
        """`arrival_ms` is the cluster's time at which a server received the oldest batch in `segment`."""
        self.segment, self.blocks, self._arrival_ms = segment, blocks, arrival_ms
        self._checked_revision = checked_revision

    @property
    def _first_key(self) -> str:
        return _get_key(self._arrival_ms)

    @property
    def condition(self) -> Compare:
        return Compare(self._first_key, "mod_revision", "<", self._checked_revision + 1, _FENCES_END)

    def create_fence(self, name: str, time_ms: int) -> list[Operation]:
        fence = _Fence(self._hash_ids().tobytes() if self.segment.row_count <= MAX_ID_COUNT else None)
        expiry = Delete(_FENCES_PREFIX, end=_get_key(time_ms - _RETENTION_MS))
        return [Put(_get_key(time_ms) + name, msgspec.msgpack.encode(fence)), expiry]

    async def check_new_fences(self, etcd: EtcdClient, clock: ClusterClock) -> bool:
        """Make `condition` hold again, or raise LateWriteError. Return False if it already held."""
        result = await etcd.range(self._first_key, end=_FENCES_END, min_mod_revision=self._checked_revision + 1)
        now_ms = (await clock.read_time()).latest_ms
        if now_ms - self._arrival_ms > _RETENTION_MS:
            raise LateWriteError(f"the batch arrived {now_ms - self._arrival_ms} ms ago")
        fences = [
            msgspec.msgpack.decode(item.value, type=_Fence) for item in result.items if self._is_later(item.key, now_ms)
        ]
        if fences and self._has_common_id(fences):
            raise LateWriteError("a later deletion, hide or unhide was saved while the batch waited: send it again")
        self._checked_revision = result.revision
        return bool(result.items)

    def _is_later(self, fence_key: str, now_ms: int) -> bool:
        # A fence in the future is from before the clocks were set back.
        return _get_key(self._arrival_ms + _CONCURRENCY_MS) <= fence_key < _get_key(now_ms + _MAX_CLOCK_ERROR_MS)

    def _has_common_id(self, fences: list[_Fence]) -> bool:
        own_hashes = self._hash_ids()
        return any(
            fence.id_hashes is None or np.isin(own_hashes, np.frombuffer(fence.id_hashes, np.uint64)).any()
            for fence in fences
        )

    def _hash_ids(self) -> NDArray[np.uint64]:
        """Return the hash of each row's user, or the complement of the hash of a directive's item."""
        slots, content = range(SLOT_COUNT), memoryview(b"".join(self.blocks))
        blocks = self.segment.find_blocks(slots)
        rows = decode_blocks(blocks, [content[block.start : block.end] for block in blocks], slots)
        hashes = hash_ids(rows["user_id"])
        if not self.segment.holds_directives:
            return hashes
        is_user = pc.equal(rows["event_type"].cast(pa.string()), Action.DELETE_USER.name)
        return np.where(is_user.to_numpy(), hashes, ~hashes)


class CheckedWrite(FencedWrite):
    """Rows that account for the directives up to `checked_revision`, which was read at `arrival_ms`."""

    _first_key = _FENCES_PREFIX

    def _is_later(self, fence_key: str, now_ms: int) -> bool:
        return True


def _get_key(time_ms: int) -> str:
    return f"{_FENCES_PREFIX}{max(time_ms, 0):015d}/"

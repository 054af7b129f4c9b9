"""Applies the log's events, hides and deletions to a shard's live state."""

from collections.abc import Callable

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.errors import UnavailableError
from coengage.core.ids import get_slots, hash_rows
from coengage.core.rows import Rows
from coengage.index.formats import ITEM_IDS, NO_INDEX, USER_IDS, compute_seed_levels
from coengage.index.tables import LOOKUP_BLOCK_SIZE, LOOKUP_SIZE
from coengage.index.texts import encode_texts
from coengage.jit.intrinsics import get_address
from coengage.retrieval.engine import Engine
from coengage.retrieval.id_set import MAX_RECORD_BYTES
from coengage.retrieval.live_updates import EVENT, apply_event_records, remove_live_user, set_new_item_hidden
from coengage.retrieval.messages import Exchange


class LiveWriter:
    """The only writer of a live state. A call changes nothing before its last round, so it can be retried."""

    def __init__(self, engine: Engine) -> None:
        self._shard = engine.shard
        self._live_state = engine.shard.live_state
        self._context = engine.shard.context.copy()  # A write must not share scratch memory with `prepare_events`.
        self._context["lookups"] = engine.shard.allocator.allocate(LOOKUP_SIZE * LOOKUP_BLOCK_SIZE)
        self._clock = self._live_state.get_counter("clock")
        self._type_numbers: dict[str, int] = {}

    def set_clock(self, now_ms: int) -> None:
        """Set the time by which all readers expire pool entries."""
        self._clock[0] = now_ms // 1000

    def apply_events(self, events: pa.Table, now_ms: int, not_before_ms: int = 0) -> Exchange[None]:
        """Apply events of this shard's users, in LOGGED_EVENT_SCHEMA, and set the clock.

        Acknowledgement times are clamped to [`not_before_ms`, `now_ms`], against wrong clocks.
        """
        write_events = yield from self.prepare_events(events, now_ms, not_before_ms)
        write_events()

    def prepare_events(self, events: pa.Table, now_ms: int, not_before_ms: int) -> Exchange[Callable[[], None]]:
        """Return the last step of `apply_events`. It may run in another thread while later events are prepared."""
        self.set_clock(now_ms)
        if events.num_rows == 0:
            return lambda: None
        events = events.combine_chunks()
        offsets, timestamps = events["offset"].to_numpy(), events["timestamp"].to_numpy()
        rows = np.flatnonzero(~events["backfill"].to_numpy())
        if len(rows) == 0:
            return lambda: None
        rows = rows[np.lexsort((timestamps[rows], offsets[rows]))]
        times_ms = np.clip(events["acknowledged_at"].to_numpy()[rows], not_before_ms, now_ms)
        records = np.empty(len(rows), EVENT)
        records["timestamp"], records["time"] = timestamps[rows], times_ms // 1000
        records["is_new"] = offsets[rows] > self._shard.manifest.log_offset
        records["type_number"], records["level"] = self._encode_types(events["event_type"].combine_chunks(), rows)
        item_ids = Rows.from_arrow(events["item_id"])
        nodes = yield from self._shard.find_nodes(ITEM_IDS, item_ids, rows)
        records["item_index"], records["item_code"] = nodes["index"], nodes["code"]
        user_texts, item_texts = encode_texts(Rows.from_arrow(events["user_id"]), rows), encode_texts(item_ids, rows)
        return lambda: apply_event_records(
            self._context.ctypes.data,
            records.ctypes.data,
            len(rows),
            get_address(user_texts),
            get_address(item_texts),
        )

    def apply_hides(self, hides: pa.Table) -> Exchange[None]:
        """Apply rows in HIDE_SCHEMA, in their order."""
        indexes = (yield from self._shard.find_nodes(ITEM_IDS, _copy_ids(hides["item_id"])))["index"].tolist()
        for hide, index in zip(hides.to_pylist(), indexes, strict=True):
            self._set_hidden(hide["item_id"], index, hide["is_hidden"])

    def apply_deletions(self, deletions: pa.Table) -> Exchange[None]:
        """Apply rows in DELETION_SCHEMA that follow the version's log cut, before any event with a higher offset."""
        user_ids = _copy_ids(deletions["user_id"])
        indexes = (yield from self._shard.find_nodes(USER_IDS, user_ids))["index"].tolist()
        slots = get_slots(hash_rows(user_ids, 0)).tolist()
        for user_id, index, slot in zip(deletions["user_id"].to_pylist(), indexes, slots, strict=True):
            self._delete_user(user_id, index, slot)

    def _set_hidden(self, item_id: str, index: int, is_hidden: bool) -> None:
        if index != NO_INDEX:
            was_hidden = self._exchange_bit("hidden_items", index, is_hidden)
        else:
            if is_hidden and self._live_state.get_counter("hidden_new_items")[0] > MAX_RECORD_BYTES:
                raise UnavailableError(f"the hidden items that the version lacks exceed {MAX_RECORD_BYTES} bytes")
            text = _encode_text(item_id)
            was_hidden = set_new_item_hidden(self._live_state.address, get_address(text), is_hidden)
        self._live_state.get_counter("hidden_count")[0] += is_hidden - was_hidden

    def _delete_user(self, user_id: str, index: int, slot: int) -> None:
        if slot in self._shard.slots:
            text = _encode_text(user_id)
            remove_live_user(self._shard.context_address, get_address(text))
        if index != NO_INDEX:
            self._live_state.get_counter("deleted_count")[0] += not self._exchange_bit("deleted_users", index, True)

    def _exchange_bit(self, name: str, index: int, value: bool) -> bool:
        bitmap, mask = self._live_state.regions[name], 1 << (index & 7)
        byte = int(bitmap[index >> 3])
        bitmap[index >> 3] = byte | mask if value else byte & ~mask
        return byte & mask != 0

    def _encode_types(
        self, types: pa.DictionaryArray, rows: NDArray[np.int64]
    ) -> tuple[NDArray[np.uint8], NDArray[np.uint8]]:
        """Return each event's type number and seed level. A type that the version lacks has weight 1."""
        names, indexes = types.dictionary.to_pylist(), types.indices.to_numpy()[rows]
        numbers = np.array([self._type_numbers.setdefault(name, len(self._type_numbers)) for name in names])
        levels = compute_seed_levels([self._shard.manifest.event_weights.get(name, 1.0) for name in names])
        return numbers.astype(np.uint8)[indexes], levels[indexes]


def _copy_ids(ids: pa.ChunkedArray) -> Rows:
    return Rows.from_buffers(ids.cast(pa.binary()).to_pylist())


def _encode_text(node_id: str) -> memoryview:
    return encode_texts(Rows.from_buffers([node_id.encode()]))

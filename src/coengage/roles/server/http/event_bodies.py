"""Decodes many JSON bodies of events into one table, in one call of a kernel."""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from coengage.core.rows import Buffer, Rows
from coengage.events.decoding import JSON_MEDIA_TYPE, NDJSON_MEDIA_TYPES, get_media_type
from coengage.events.schema import DEFAULT_EVENT_TYPE, EVENT_SCHEMA
from coengage.jit.types import Array, Int32, UInt8
from coengage.roles.server.http.event_kernels import (
    FIELD_NAMES,
    MIN_EVENT_BYTES,
    EventColumns,
    EventSyntax,
    Literals,
    decode_bodies,
)
from coengage.roles.server.http.value_kernels import DECODED_ID_CAPACITY


class DecodedBodies(NamedTuple):
    events: pa.Table  # In EVENT_SCHEMA.
    row_bounds: list[int]  # A body without rows is left to `decode_events`, which names the error if it has one.


@functools.lru_cache(64)
def has_json_lines(content_type: str) -> bool | None:
    """Return whether a body is NDJSON or a JSON array, or None if it is neither."""
    media_type = get_media_type(content_type)
    return media_type != JSON_MEDIA_TYPE if media_type in (JSON_MEDIA_TYPE, *NDJSON_MEDIA_TYPES) else None


def _encode_literals(names: Sequence[str]) -> Literals:
    rows = Rows.from_buffers(list(map(msgspec.json.encode, names)))
    return Literals(offsets=Array(int, rows.offsets), data=Array(UInt8, rows.data))


@functools.cache
def _describe_types(event_types: tuple[str, ...]) -> tuple[EventSyntax, pa.StringArray]:
    default_index = event_types.index(DEFAULT_EVENT_TYPE) if DEFAULT_EVENT_TYPE in event_types else -1
    keys, types = _encode_literals(FIELD_NAMES), _encode_literals(event_types)
    return EventSyntax(keys=keys, event_types=types, default_type_index=default_index), pa.array(event_types)


def decode_json_bodies(bodies: Sequence[tuple[Buffer, bool, int]], event_types: tuple[str, ...]) -> DecodedBodies:
    """Each body comes with its result of `has_json_lines`, and its default timestamp."""
    data, (syntax, dictionary) = b"".join([body for body, _, _ in bodies]), _describe_types(event_types)
    arguments = np.array([(len(body), has_lines, timestamp) for body, has_lines, timestamp in bodies], np.int64)
    capacity, row_bounds = len(data) // MIN_EVENT_BYTES + 1, np.empty(len(bodies) + 1, np.int64)
    user_offsets, item_offsets, type_indexes = np.empty((3, capacity), np.int32)
    user_data, item_data = np.empty((2, len(data) + DECODED_ID_CAPACITY), np.uint8)
    timestamps, values = np.empty(capacity, np.int64), np.empty(capacity)
    columns = EventColumns(
        user_offsets=Array(Int32, user_offsets),
        user_data=Array(UInt8, user_data),
        item_offsets=Array(Int32, item_offsets),
        item_data=Array(UInt8, item_data),
        type_indexes=Array(Int32, type_indexes),
        timestamps=Array(int, timestamps),
        values=Array(float, values),
    )
    decode_bodies(Array(UInt8, data), Array(int, arguments), syntax, columns, Array(int, row_bounds))
    row_count = int(row_bounds[-1])

    def copy_array(value_type: pa.DataType, *arrays: np.ndarray) -> pa.Array:
        """The copy frees the unused capacity."""
        return pa.Array.from_buffers(value_type, row_count, [None, *(pa.py_buffer(array.copy()) for array in arrays)])

    arrays = [
        copy_array(pa.string(), user_offsets[: row_count + 1], user_data[: user_offsets[row_count]]),
        copy_array(pa.string(), item_offsets[: row_count + 1], item_data[: item_offsets[row_count]]),
        pa.DictionaryArray.from_arrays(copy_array(pa.int32(), type_indexes[:row_count]), dictionary, safe=False),
        copy_array(pa.int64(), timestamps[:row_count]),
    ]
    events = pa.Table.from_arrays(arrays, schema=EVENT_SCHEMA)
    if not np.isnan(values[:row_count]).all():
        events = events.append_column("value", pa.array(values[:row_count].copy(), from_pandas=True))
    return DecodedBodies(events, row_bounds.tolist())

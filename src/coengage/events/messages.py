"""Conversion of a message queue's JSON messages to events.

A redelivered message arrives in another batch, and counts once only if it gives equal events. So nothing about a
message is inferred from the other messages of its batch, or from the clock.
"""

import contextlib
import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.errors import InvalidEventError, InvalidInputError
from coengage.events.invalid_rows import InvalidRowsError
from coengage.events.read_options import ReadOptions
from coengage.events.readers.base import Chunk, ColumnSelector
from coengage.events.readers.conversion import EventConverter, expand_item_lists
from coengage.events.readers.records import RecordConverter, flatten_record
from coengage.events.schema import (
    EVENT_SCHEMA,
    MAX_TIMESTAMP,
    MIN_TIMESTAMP,
    concatenate_events,
    convert_to_client_schema,
)

_MISSING_TIMESTAMP = MIN_TIMESTAMP - 1
# Each group is a timestamp spelling that needs no inference: a Unix time, one with a fraction, and RFC 3339.
_UNIX_TIME = r"(?:[1-9]\d{12}|1[0-8]\d{8}|[1-9]\d{15}|[1-8]\d{18})"
_UNAMBIGUOUS_TIMESTAMP = re.compile(rf"({_UNIX_TIME})|({_UNIX_TIME}\.\d+)|(2\d\d\d-\d\d-\d\d.*)", re.ASCII)
_JSON_ERRORS = (msgspec.DecodeError, ValueError, RecursionError)
_decode_json = msgspec.json.Decoder().decode


class _MessageSelector(ColumnSelector):
    """Checks the options against the keys of every message. For a file, one row with the named columns suffices."""

    def __init__(self, options: ReadOptions) -> None:
        super().__init__(options, {}, lambda _columns: None)
        self._matches: dict[Sequence[Any], dict[str, Any]] = {}

    def match(self, names: Sequence[Any]) -> dict[str, Any]:
        if names not in self._matches:
            columns = super().match(names)
            self.check_columns(columns, names)
            self._matches[names] = columns
        return self._matches[names]


def decode_messages(
    values: Sequence[bytes], message_timestamps: Sequence[int], options: ReadOptions, event_types: Collection[str]
) -> tuple[pa.Table, dict[int, str]]:
    """Return the valid messages' events in CLIENT_EVENT_SCHEMA, and the cause of each invalid message by its index.

    An event without a timestamp gets its message's: Unix milliseconds, or a negative number for none.
    """
    events, indexes, causes = _decode_batch(values, message_timestamps, options, event_types)
    tables, table_indexes = [events], [indexes]
    for index in [index for index, cause in causes.items() if cause.startswith("field timestamp")]:
        # A timestamp may have been refused because of another message's spelling or key.
        events, indexes, own_causes = _decode_batch([values[index]], [message_timestamps[index]], options, event_types)
        tables.append(events)
        table_indexes.append(indexes + index)
        causes[index] = own_causes.get(0, "")
    events = concatenate_events(tables).take(np.concatenate(table_indexes).argsort(kind="stable"))
    return convert_to_client_schema(events), {index: cause for index, cause in causes.items() if cause}


def _decode_batch(
    values: Sequence[bytes], message_timestamps: Sequence[int], options: ReadOptions, event_types: Collection[str]
) -> tuple[pa.Table, NDArray[np.int64], dict[int, str]]:
    """Return the valid messages' events, the index of each event's message, and the other messages' causes."""
    selector = _MessageSelector(options)
    chunk = expand_item_lists(_create_chunk(values, selector))
    causes = dict(chunk.malformed_rows)
    tables, table_indexes = [EVENT_SCHEMA.empty_table()], [chunk.rows[:0]]
    for group in _group_by_timestamp_spelling(chunk, has_format=bool(options.timestamp_format)):
        while len(group.rows):  # Each failed attempt removes all rows with one kind of fault.
            try:
                events = EventConverter(options, event_types, _MISSING_TIMESTAMP).convert_columns(group)
                if not options.timestamp_format:
                    selector.reject_durations(events)
                tables.append(events)
                table_indexes.append(group.rows)
                break
            except InvalidRowsError as error:
                causes |= dict.fromkeys(group.rows[error.is_invalid].tolist(), f"field {error.field}: {error.summary}")
                group = group.take(np.flatnonzero(~error.is_invalid))
            except InvalidEventError as error:  # The timestamp that the group's rows share is ambiguous.
                causes |= dict.fromkeys(group.rows.tolist(), error.format_message(None))
                break
    events, indexes = concatenate_events(tables), np.concatenate(table_indexes)
    timestamps, defaults = events["timestamp"].to_numpy(), np.array(message_timestamps, np.int64)[indexes]
    is_missing = timestamps == _MISSING_TIMESTAMP
    untimed_indexes = indexes[is_missing & ((defaults < 0) | (defaults > MAX_TIMESTAMP))]
    causes |= dict.fromkeys(untimed_indexes.tolist(), "neither the event nor its message has a valid timestamp")
    column_index = EVENT_SCHEMA.get_field_index("timestamp")
    events = events.set_column(column_index, "timestamp", pa.array(np.where(is_missing, defaults, timestamps)))
    is_valid = ~np.isin(indexes, list(causes))
    return events.filter(is_valid) if causes else events, indexes[is_valid], causes


def _create_chunk(values: Sequence[bytes], selector: ColumnSelector) -> Chunk:
    with contextlib.suppress(*_JSON_ERRORS):  # The error names no message, so all are decoded again one by one.
        return RecordConverter(selector).create_chunk(list(map(_decode_json, values)))
    return RecordConverter(selector).create_chunk([_decode_record(value, selector) for value in values])


def _decode_record(value: bytes, selector: ColumnSelector) -> Any:
    """Return a ValueError if `value` is malformed, or its keys don't match the event fields."""
    try:
        record = _decode_json(value)
        if isinstance(record, dict):
            for flat_record in flatten_record(record, selector.parents) if selector.parents else [record]:
                selector.match(tuple(flat_record))
    except InvalidInputError as error:
        return error
    except _JSON_ERRORS as error:
        return ValueError(f"expected a JSON object: {error}")
    return record


def _group_by_timestamp_spelling(chunk: Chunk, has_format: bool) -> Iterator[Chunk]:
    """Yield chunks whose timestamps have one unambiguous spelling or are equal, so that no row affects another."""
    groups: dict[object, list[int]] = defaultdict(list)
    for row, value in enumerate(chunk.columns.get("timestamp", ())):
        spelling: object = None
        if type(value) in (int, str, float):
            match = _UNAMBIGUOUS_TIMESTAMP.fullmatch(text := str(value))
            spelling = match.lastindex if match else None if has_format else text
        groups[type(value), spelling].append(row)
    if len(groups) <= 1:
        yield chunk
    else:
        yield from (chunk.take(np.array(rows)) for rows in groups.values())

"""Conversion of a reader's chunks to validated events."""

from collections.abc import Collection

import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.errors import InvalidEventError
from coengage.events.read_options import ReadOptions
from coengage.events.readers.base import ID_FIELDS
from coengage.events.readers.timestamps import TimestampParser
from coengage.events.schema import DEFAULT_EVENT_TYPE
from coengage.events.validation import normalize_events

SIGNIFICAND_BITS = {16: 11, 32: 24, 64: 53}


def simplify_column(column: pa.ChunkedArray) -> pa.Array:
    """Return one array without dictionary encoding, with every kind of text and decimal as `string`."""
    array = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    if pa.types.is_dictionary(array.type):
        return simplify_column(pa.chunked_array([array.dictionary])).take(array.indices)
    if array.type in (pa.large_string(), pa.string_view()) or pa.types.is_decimal(array.type):
        return array.cast(pa.string())
    if array.type == pa.uuid():
        return pa.array([value and str(value) for value in array.to_pylist()], pa.string())
    return array


def convert_float_ids(ids: pa.Array, field: str) -> pa.Array:
    """Accept the whole numbers that pandas makes of an integer column, unless rounding may have changed them."""
    limit = float(2 ** SIGNIFICAND_BITS[ids.type.bit_width])
    ids = ids.cast(pa.float64())
    index = pc.and_(pc.equal(pc.floor(ids), ids), pc.less(pc.abs(ids), limit)).index(False).as_py()
    if index >= 0:
        raise InvalidEventError(index, field, f"the float {ids[index]} is not an exact ID; use strings or integers")
    return ids.cast(pa.int64())


class EventConverter:
    """Converts the chunks of one reader, in order."""

    def __init__(self, options: ReadOptions, event_types: Collection[str] | None, default_timestamp: int) -> None:
        self._event_types = event_types
        self._default_timestamp = default_timestamp
        self._timestamp_parser = TimestampParser(options.timestamp_format)
        renames = {name: name for name in event_types or ()}
        renames |= {str(source): target for source, target in options.event_type_map.items()}
        self._renames = {source.casefold(): target for source, target in renames.items()} | renames

    def convert(self, chunk: pa.Table) -> pa.Table:
        columns = dict(zip(chunk.column_names, map(simplify_column, chunk.columns), strict=True))
        for field in ID_FIELDS:
            if pa.types.is_floating(columns[field].type):
                columns[field] = convert_float_ids(columns[field], field)
        columns["event_type"] = self._rename_event_types(columns.get("event_type", pa.nulls(len(chunk))))
        if "timestamp" in columns:
            columns["timestamp"] = self._timestamp_parser.parse(columns["timestamp"])
        return normalize_events(pa.table(columns), self._event_types, self._default_timestamp)

    def _rename_event_types(self, values: pa.Array) -> pa.Array:
        encoded = values.cast(pa.string()).dictionary_encode(null_encoding="encode")
        names = [
            self._renames.get(name) or self._renames.get(name.strip().casefold(), name)
            for name in encoded.dictionary.fill_null(DEFAULT_EVENT_TYPE).to_pylist()
        ]
        # Report all unknown types at once, so that the user needs one more run rather than one per type.
        if self._event_types and (unknown_names := [name for name in names if name not in self._event_types]):
            note = f" (a missing type is {DEFAULT_EVENT_TYPE})" * (DEFAULT_EVENT_TYPE in unknown_names)
            raise InvalidEventError(
                encoded.indices.index(names.index(unknown_names[0])).as_py(),
                "event_type",
                f"unknown types {unknown_names!s:.300}{note}; map each to one of {', '.join(self._event_types)} "
                "with --event-type SOURCE=TYPE (event_type_map in Python), or add it to [events.weights]",
            )
        renamed = pa.array(names, pa.string()).dictionary_encode()
        return renamed.take(encoded.indices)

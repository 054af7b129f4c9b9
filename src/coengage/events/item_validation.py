"""Validation of items, and their conversion to attribute records.

An item table has `item_id`, and a list of texts per attribute. Null keeps the saved values, and [] removes them.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.errors import InvalidEventError, InvalidInputError, describe_option
from coengage.core.rows import compute_offsets
from coengage.events.attributes import (
    ATTRIBUTE_SCHEMA,
    MAX_ATTRIBUTE_COUNT,
    MAX_NAME_BYTES,
    MAX_VALUE_COUNT,
    NO_ATTRIBUTE,
    normalize_name,
)
from coengage.events.id_text import format_value, is_list
from coengage.events.invalid_rows import InvalidRowsError, reject_rows
from coengage.events.python_values import convert_values
from coengage.events.validation import decode_column, is_plain_decimal, normalize_ids

ABSENT = object()  # In a column of Python values, the value of a record that lacks the key.
KEEP_NULLS = {b"coengage:nulls": b"keep"}  # Marks an item table. In any other table, null removes the values.
SELECTION_ADVICE = f"to import only some columns, set {describe_option('attributes')}"
_VALUES_TYPE = ATTRIBUTE_SCHEMA.field("values").type
_ARROW_LISTS = pa.ListType | pa.LargeListType | pa.FixedSizeListType


def check_names(names: Collection[Any]) -> None:
    if len(names) > MAX_ATTRIBUTE_COUNT:
        cause = f"at most {MAX_ATTRIBUTE_COUNT} attribute names can be saved, and these make {len(names)}"
        raise InvalidEventError(None, None, f"{cause}: {sorted(map(str, names))!s:.1000}", SELECTION_ADVICE)
    spellings: dict[str, str] = {}
    for name in names:
        if (
            not (isinstance(name, str) and name.isprintable() and 0 < len(name.encode()) <= MAX_NAME_BYTES)
            or ":" in name
        ):
            cause = f"an attribute's name must be 1 to {MAX_NAME_BYTES} bytes of printable text without ':'"
            raise InvalidInputError(f"{cause}, got {name!r:.100}")
        # Otherwise a file with the header Country would silently leave the attribute country unchanged.
        if (other_name := spellings.setdefault(normalize_name(name), name)) != name:
            cause = f"the attribute names {other_name!r} and {name!r} differ only in case or separators"
            raise InvalidInputError(f"{cause}; use the spelling that was saved first")


def flatten_column(column: pa.ChunkedArray) -> tuple[pa.ChunkedArray, NDArray[np.int64]]:
    """Return all values of a column of scalars or lists, and each row's value count."""
    if isinstance(column.type, _ARROW_LISTS) and not pa.types.is_map(column.type):
        return pc.list_flatten(column), pc.list_value_length(column).fill_null(0).to_numpy()
    return column, np.ones(len(column), np.int64)


def normalize_items(columns: Mapping[str, Any], *, keep_nulls: bool = False) -> pa.Table:
    """Return an item table, or raise InvalidInputError. Each column is a nonempty Arrow array or Python list."""
    check_names(names := [name for name in columns if name != "item_id"])
    ids = columns["item_id"]
    arrays = [normalize_ids(_to_chunked(convert_values(ids, "item_id") if isinstance(ids, list) else ids), "item_id")]
    arrays += [_normalize_attribute(columns[name], name, keep_nulls) for name in names]
    return pa.table(arrays, ["item_id", *names], metadata=KEEP_NULLS)


def create_attribute_rows(items: pa.Table) -> pa.Table:
    """Convert an item table to ATTRIBUTE_SCHEMA. An item's rows are adjacent, so servers apply them together."""
    ids, columns = items["item_id"], {name: items[name] for name in items.column_names[1:]}
    has_attribute = np.zeros(len(items), bool)
    for column in columns.values():
        has_attribute |= column.is_valid().to_numpy()
    if not has_attribute.all():
        columns[NO_ATTRIBUTE] = pc.if_else(has_attribute, None, pa.scalar([], _VALUES_TYPE))
    tables = [
        pa.table([ids, pa.repeat(name, len(ids)), values], schema=ATTRIBUTE_SCHEMA) for name, values in columns.items()
    ]
    rows = pa.concat_tables(tables or [ATTRIBUTE_SCHEMA.empty_table()])
    indexes = np.arange(len(rows)).reshape(len(columns), len(ids)).T.ravel()
    return rows.take(indexes[rows["values"].is_valid().to_numpy()[indexes]])


def _to_chunked(array: pa.Array | pa.ChunkedArray) -> pa.ChunkedArray:
    return pa.chunked_array([array]) if isinstance(array, pa.Array) else array


def _flatten_cells(cells: list[Any]) -> tuple[list[Any], NDArray[np.int64]]:
    lists = [cell if is_list(cell) else () if cell is ABSENT else (cell,) for cell in cells]
    return [value for row in lists for value in row], np.fromiter(map(len, lists), np.int64, len(lists))


def _format_each(values: Iterable[object]) -> pa.StringArray:
    """An invalid value gives null."""
    texts: list[str | None] = []
    for value in values:
        try:
            texts.append(format_value(value))
        except InvalidInputError:
            texts.append(None)
    return pa.array(texts, pa.string())


def _format_values(values: pa.ChunkedArray | list[Any], name: str) -> pa.ChunkedArray:
    """Return the texts of `format_value`."""
    if isinstance(values, list):
        texts = _format_each(values)
    else:
        value_type = (values := decode_column(values, name)).type
        if value_type in (pa.string(), pa.bool_(), pa.null()) or pa.types.is_integer(value_type):
            return values.cast(pa.string()).fill_null("")
        if pa.types.is_floating(value_type):  # NumPy's scalars keep the width, and so the shortest digits.
            distinct_values, indexes = np.unique(values.to_numpy(), return_inverse=True)
            texts = _format_each(distinct_values).take(indexes)
        elif is_plain_decimal(value_type) or value_type == pa.uuid():
            texts = _format_each(values.to_pylist())
        else:
            cause = f"expected text, numbers, booleans or lists of them, got {value_type!s:.100}"
            raise InvalidEventError(None, name, cause, SELECTION_ADVICE)
    reject_rows(texts.is_null(), name, "expected UTF-8 text, a boolean or an exact number", values)
    return decode_column(pa.chunked_array([texts]), name)


def _normalize_attribute(column: Any, name: str, keep_nulls: bool) -> pa.ListArray:
    if isinstance(column, list):
        (values, counts), is_absent = _flatten_cells(column), pa.array([cell is ABSENT for cell in column])
    else:
        values, counts = flatten_column(column := _to_chunked(column))
        is_absent = column.is_null().combine_chunks() if keep_nulls else None
    reject_rows(counts > MAX_VALUE_COUNT, name, f"expected at most {MAX_VALUE_COUNT} values", pa.array(counts))
    rows = np.arange(len(counts)).repeat(counts)
    try:
        texts = _format_values(values, name).combine_chunks() if len(rows) else pa.array([], pa.string())
    except InvalidRowsError as error:  # It marks values, not rows.
        row_error = InvalidRowsError(int(rows[error.row]), name, error.summary, SELECTION_ADVICE)
        row_error.summary, row_error.is_invalid = error.summary, np.bincount(rows, error.is_invalid, len(counts)) > 0
        raise row_error from None
    indexes = np.flatnonzero(pc.binary_length(texts).to_numpy())
    if counts.max() > 1:
        keys = rows * len(rows) + texts.dictionary_encode().indices.to_numpy()
        indexes = indexes[np.sort(np.unique(keys[indexes], return_index=True)[1])]
    offsets = compute_offsets(np.bincount(rows[indexes], minlength=len(counts)))
    return pa.ListArray.from_arrays(offsets, texts.take(indexes), mask=is_absent)

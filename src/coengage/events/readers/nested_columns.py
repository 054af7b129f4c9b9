"""Flattening of Arrow's structs, maps and lists, with the rules that `flatten_record` has for dicts."""

import functools
from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.errors import InvalidInputError
from coengage.events.columns import LIST_SUFFIX

LazyColumn = Callable[[], pa.Array]  # An unused column is never computed.


def replace_view_types(column_type: pa.DataType) -> pa.DataType:
    """Arrow can't select rows of the view types, in which Polars exports text."""
    if pa.types.is_dictionary(column_type):
        return pa.dictionary(column_type.index_type, replace_view_types(column_type.value_type), column_type.ordered)
    if pa.types.is_map(column_type):
        return pa.map_(replace_view_types(column_type.key_type), replace_view_types(column_type.item_type))
    if pa.types.is_struct(column_type):
        return pa.struct([field.with_type(replace_view_types(field.type)) for field in column_type])
    if isinstance(column_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
        value_type = replace_view_types(column_type.field(0).type)
        return column_type if value_type == column_type.field(0).type else pa.large_list(value_type)
    if pa.types.is_string_view(column_type):
        return pa.large_string()
    return pa.large_binary() if pa.types.is_binary_view(column_type) else column_type


def flatten_columns(table: pa.Table, parents: set[str]) -> tuple[dict[str, LazyColumn], NDArray[np.int64]]:
    """Replace each of `parents` by its fields, and give each element of a list a row. Return those rows' indexes."""

    def get_column(index: int) -> pa.Array:
        column = table.column(index)
        return column.cast(replace_view_types(column.type))

    def take_rows(column: LazyColumn, indexes: pa.Array) -> LazyColumn:
        return lambda: column().take(indexes)

    columns: dict[str, LazyColumn] = {
        name: functools.partial(get_column, index) for index, name in enumerate(table.schema.names)
    }
    rows = np.arange(len(table))
    for parent in sorted(parents):
        while parent in columns and pa.types.is_nested((values := columns[parent]()).type):
            if pa.types.is_struct(values.type):
                columns |= {
                    f"{parent}.{name}": functools.partial(pc.struct_field, values, [index])
                    for index, name in enumerate(values.type.names)
                }
            elif pa.types.is_map(values.type):
                entries = pc.list_flatten(values.cast(pa.list_(values.type.field(0))))
                columns |= {
                    f"{parent}.{key.as_py()}": functools.partial(pc.map_lookup, values, key, "last")
                    for key in pc.unique(pc.struct_field(entries, [0]))
                }
            else:
                lengths = np.asarray(pc.list_value_length(values).fill_null(1))  # A null list is one missing element.
                _reject_second_list(columns, parent, lengths)
                indexes = np.arange(len(rows)).repeat(lengths)
                is_present = np.asarray(values.is_valid())[indexes]
                element_indexes = pa.array(is_present.cumsum() - 1, mask=~is_present)
                columns[parent + LIST_SUFFIX] = functools.partial(pa.array, lengths)
                columns = {name: take_rows(column, indexes) for name, column in columns.items()}
                columns[parent], rows = (
                    take_rows(functools.partial(pc.list_flatten, values), element_indexes),
                    rows[indexes],
                )
                continue
            del columns[parent]
    return columns, rows


def _reject_second_list(columns: dict[str, LazyColumn], parent: str, lengths: NDArray[np.int64]) -> None:
    for name, column in columns.items():
        other = name.removesuffix(LIST_SUFFIX)
        if other != name and not f"{parent}.".startswith(f"{other}.") and (np.minimum(column(), lengths) > 1).any():
            raise InvalidInputError(f"the named columns are in two lists, {other} and {parent}; use only one")

"""What all readers share: the chunks that they yield, and the selection of columns."""

import dataclasses
import re
import warnings
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.errors import InvalidEventError, InvalidInputError, describe_option
from coengage.events.columns import ColumnMatcher
from coengage.events.id_text import format_name, is_time
from coengage.events.read_options import IGNORED_COLUMN, ReadOptions
from coengage.events.schema import DEFAULT_EVENT_TYPE

CHUNK_ROWS = 1 << 17
TEXT_BLOCK_SIZE = 1 << 22
TIME_INDEX_NAME = "(datetime)"  # Names an unnamed pandas index of times, so that it is an alias of `timestamp`.
NESTED_ADVICE = ", as parent.child for a nested field"
_TIME_NAME_PATTERN = re.compile(r"(?i:timestamp|(\b|_)(time|date|day)(\b|_)|(time|date|_dat|_at|_ts)$)|[a-z]At$")
_DATE_PATTERN = re.compile(r"(\d{4}[-/]\d\d[-/]\d\d|\d\d?[-/.]\d\d?[-/.]\d{4})($|[ T]\d)")


@dataclasses.dataclass
class Chunk:
    """Unvalidated rows of one input."""

    columns: dict[str, Any]  # An Arrow array or a list, by event field.
    rows: NDArray[np.int64]  # The index in the input of each row.
    locate_row: Callable[[int], str] = "row {}".format  # Describes such an index in an error message.
    malformed_rows: Mapping[int, str] = dataclasses.field(default_factory=dict)  # The causes of unparsable rows.
    has_untyped_cells: bool = False  # In delimited text and spreadsheets, numbers and lists are text too.
    partition_fields: Collection[str] = ()  # These are untyped in every format.

    def is_untyped(self, field: str) -> bool:
        return self.has_untyped_cells or field in self.partition_fields

    def take(self, indexes: NDArray[np.int64]) -> "Chunk":
        columns = {
            field: [values[index] for index in indexes] if isinstance(values, list) else values.take(indexes)
            for field, values in self.columns.items()
        }
        return dataclasses.replace(self, columns=columns, rows=self.rows[indexes])


class ColumnSelector(ColumnMatcher):
    """Selects the columns of one input, and checks the options against them."""

    kept_markers: frozenset[str] = frozenset()  # The usual markers of missing values that are values by default.
    reads_working_directory = True  # Whether a relative path has the partitions of the working directory.

    def __init__(
        self, options: ReadOptions, partitions: Mapping[str, str | None], on_columns: Callable[[dict[str, Any]], None]
    ) -> None:
        super().__init__(options.column_names, partitions)
        self.options = options
        self.partitions = partitions
        self.id_fields = [field.name for field in self.fields if field.is_required]
        self._on_columns = on_columns
        self._columns: dict[str, Any] = {}
        self._partition_keys_by_field: dict[str, str] = {}

    def select(self, names: Sequence[Any], advice: str = NESTED_ADVICE) -> dict[str, Any]:
        columns = self.match(names)
        self.check_columns(columns, names, advice)
        return columns

    def check_fields(self, columns: dict[str, Any], names: Sequence[Any], advice: str) -> None:
        """Raise if a required column is absent or an option matches nothing."""
        renames_types = any(format_name(name).casefold() != DEFAULT_EVENT_TYPE for name in self.options.event_type_map)
        dependent_options = {
            "event_type": renames_types and "--event-type (event_type_map in Python)",
            "timestamp": self.options.timestamp_format and describe_option("timestamp_format"),
        }
        for field in self.fields:
            name, option = self.options.column_names.get(field.name), dependent_options.get(field.name)
            if field.name not in columns and (field.is_required or option or name not in (None, IGNORED_COLUMN)):
                purpose = f" for {option}" if option else ""
                cause = f"no column {name or field.name!r}{purpose} among {list(names)!s:.300}"
                cause += f"; set {describe_option(field.column_option)}{advice}"
                if name or option:
                    raise InvalidInputError(cause)
                error = InvalidEventError(0, field.name, cause)
                error.message = cause
                raise error

    def check_columns(self, columns: dict[str, Any], names: Sequence[Any], advice: str = NESTED_ADVICE) -> None:
        """Check and report `columns`."""
        self.check_fields(columns, names, advice)
        self._columns = columns
        self._partition_keys_by_field = {field: name for field, name in columns.items() if name not in names}
        self.warn_about_times(name for name in names if _TIME_NAME_PATTERN.search(str(name)))
        self._on_columns(columns)

    def check_first_row(self, row: Mapping[Any, object]) -> None:
        """Report the times in columns whose names don't suggest one."""
        self.warn_about_times(
            name
            for name, value in row.items()
            if (_DATE_PATTERN.match(value) if isinstance(value, str) else is_time(value))
            and not _TIME_NAME_PATTERN.search(str(name))
        )

    def warn_about_times(self, names: Iterable[Any]) -> None:
        """Raise instead if the timestamp is a partition, whose date would merge a user's events of one day."""
        time_names = [name for name in names if name not in self._columns.values() and name not in self.partitions]
        if not time_names or "timestamp" in self.options.column_names:
            return
        advice = f"set {describe_option('timestamp_column')} to the events' time, or to {IGNORED_COLUMN} for none"
        if (used_name := self._columns.get("timestamp")) is None:
            warnings.warn(f"the columns {time_names!s:.300} are not read as timestamps; {advice}", stacklevel=1)
        elif used_name in self.partitions and used_name != "timestamp":
            cause = f"either the partition {used_name!r:.100} or the columns {time_names!s:.300} may be the timestamp"
            raise InvalidEventError(None, "timestamp", f"{cause}; {advice}")

    def mark_partitions(self, chunk: Chunk) -> None:
        """Turn the fields that come from the path into cells like those of delimited text."""
        for field, key in self._partition_keys_by_field.items():
            text, values = self.partitions[key], chunk.columns.get(field, [])
            cells = values if isinstance(values, list) else values.unique().to_pylist()
            if text and all(cell == text for cell in cells):  # A later JSON object may have the key itself.
                chunk.columns[field] = pa.repeat(text.encode(), len(chunk.rows))
                chunk.partition_fields = {*chunk.partition_fields, field}

    def get_absent_value(self, field: str) -> object:
        """Return the value of `field` in a record without its key."""
        return None

    def get_column(self, table: pa.Table, name: str) -> pa.Array | pa.ChunkedArray:
        return table[name] if name in table.column_names else self.repeat_partition(name, len(table))

    def repeat_partition(self, name: str, row_count: int) -> pa.Array:
        return pa.repeat(pa.scalar(self.partitions[name], pa.string()), row_count)

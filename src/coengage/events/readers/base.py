"""What all readers share: their interface, and the matching of column names to event fields."""

import re
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence

import pyarrow as pa

from coengage.core.errors import InvalidInputError
from coengage.events.read_options import ReadOptions, describe_option
from coengage.events.readers.paths import InputFile

CHUNK_ROWS = 1 << 17
TEXT_BLOCK_BYTES = 1 << 22
ID_FIELDS = ("user_id", "item_id")
COLUMN_OPTIONS = {
    "user_id": "user_column",
    "item_id": "item_column",
    "event_type": "event_type_column",
    "timestamp": "timestamp_column",
}


class Reader(ABC):
    """Reads one file or in-memory table."""

    @abstractmethod
    def read_chunks(self, options: ReadOptions) -> Iterator[pa.Table]:
        """Yield unvalidated rows, in columns that are named after the event fields.

        The `row` of an InvalidEventError counts from the start of the chunk that was about to be yielded.
        """

    def locate_row(self, row_index: int) -> str:
        """Describe, for an error message, where a row is. `row_index` counts over all chunks."""
        return f"row {row_index}"


class FileReader(Reader):
    def __init__(self, file: InputFile) -> None:
        self._file = file


def normalize_name(name: object) -> str:
    return re.sub(r"[\W_]", "", str(name)).casefold()


def find_columns(names: Sequence[str], field: str, options: ReadOptions) -> list[str]:
    """Return the names that match `field`: exactly if there are any, else ignoring case and punctuation."""
    expected = getattr(options, COLUMN_OPTIONS[field]) or field
    exact_matches = [name for name in names if name == expected]
    return exact_matches or [name for name in names if normalize_name(name) == normalize_name(expected)]


def match_columns(names: Sequence[str], options: ReadOptions) -> dict[str, str]:
    """Map each event field that the input has to its column's name."""
    columns = {}
    for field, option_name in COLUMN_OPTIONS.items():
        matches = find_columns(names, field, options)
        configured_name = getattr(options, option_name)
        if len(matches) > 1:
            raise InvalidInputError(f"columns {matches} all match {field}; set {describe_option(option_name)}")
        if matches:
            columns[field] = matches[0]
        elif configured_name or field in ID_FIELDS:
            raise InvalidInputError(
                f"no column {configured_name or field!r} among {list(names)!s:.300}; set {describe_option(option_name)}"
            )
    return columns

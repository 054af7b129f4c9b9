"""The accepted event inputs, and how their columns and values map to events."""

import os
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Protocol

from coengage.core.errors import InvalidInputError, describe_option
from coengage.events.id_text import format_name
from coengage.events.schema import EVENT_FIELDS, ID_FIELDS

IGNORED_COLUMN = "-"
FORMAT_OPTIONS = ("columns", "separator", "quoting", "null_markers", "id_format", "table")  # Of some formats only.
OPTION_CHOICES = {"quoting": ("double", "backslash", "escaped", "none"), "id_format": ("text", "number")}


class ArrowStream(Protocol):
    """A pandas, Polars, PyArrow or DuckDB table."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


Location = str | os.PathLike[str]  # A file, a directory, a glob pattern or an s3:// URL.
EventInput = ArrowStream | Mapping[str, Any] | Iterable[Mapping[str, Any]] | Location | Iterable[Location]


class ReadOptions:
    """The keywords of `send_events` and `Recommender.fit`: the attributes below, and each field's column option.

    cli/read_options.py describes them. None means that the value is inferred.
    """

    event_type_map: Mapping[str, str] = {}
    timestamp_format: str | None = None
    skip_invalid_rows: bool = False
    columns: Sequence[str] | None = None
    separator: str | None = None
    quoting: str | None = None
    null_markers: Sequence[str] | None = None
    id_format: str | None = None
    table: str | None = None

    def __init__(self, **keywords: Any) -> None:
        for name, value in keywords.items():
            if name not in self.list_names():
                raise TypeError(f"unknown option {name!r}; expected one of {', '.join(self.list_names())}")
            if name in OPTION_CHOICES and value not in (None, *OPTION_CHOICES[name]):
                raise InvalidInputError(f"{name} must be one of {', '.join(OPTION_CHOICES[name])}, got {value!r}")
            if name in ("columns", "null_markers", "attributes") and isinstance(value, str):
                value = [part.strip() for part in value.split(",")]
            if value is not None:
                setattr(self, name, value)
        names = self.column_names
        for field in ID_FIELDS:
            if [*names.values()].count(name := names.get(field, "")) > 1 and name != IGNORED_COLUMN:
                raise InvalidInputError(f"the column {name!r:.100} is named for both {field} and another field")
        if self.separator is not None:
            self.separator = self.separator.replace(r"\t", "\t")
            if not self.separator or set(self.separator) & set('"\\\r\n'):
                cause = "must be text without quotes, backslashes and line breaks"
                raise InvalidInputError(f"{describe_option('separator')} {cause}, got {self.separator!r}")

    @classmethod
    def list_names(cls) -> Sequence[str]:
        return OPTION_NAMES

    @property
    def column_names(self) -> dict[str, str]:
        """The columns that the caller named, by field."""
        names = {field.name: getattr(self, field.column_option, "") for field in EVENT_FIELDS}
        return {field: format_name(name) for field, name in names.items() if name != ""}


class ItemReadOptions(ReadOptions):
    """The keywords of `upsert_items`."""

    attributes: Sequence[str] | None = None
    list_separator: str | None = None

    @classmethod
    def list_names(cls) -> Sequence[str]:
        return "item_column", "attributes", "list_separator", "skip_invalid_rows", *FORMAT_OPTIONS


OPTION_NAMES = (*(field.column_option for field in EVENT_FIELDS), *ReadOptions.__annotations__)

"""The accepted event inputs, and how their columns and values map to events."""

import os
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Protocol


class ArrowStream(Protocol):
    """A pandas, Polars, PyArrow or DuckDB table."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


Location = str | os.PathLike[str]  # A file, a directory, a glob pattern or an s3:// URL.
EventInput = ArrowStream | Mapping[str, Any] | Iterable[Mapping[str, Any]] | Location | Iterable[Location]


@dataclass(frozen=True)
class ReadOptions:
    """A column that is None is found by its field's name, ignoring case and punctuation: `userId` is `user_id`."""

    user_column: str | None = None
    item_column: str | None = None
    event_type_column: str | None = None
    timestamp_column: str | None = None
    event_type_map: Mapping[str, str] = field(default_factory=dict)
    """Renames the input's event types, such as {"VIEW": "click"}."""
    timestamp_format: str | None = None
    """The unit of numbers ("s", "ms", "us", "ns" or "excel"), or a strptime format. Inferred if None."""


def describe_option(name: str) -> str:
    return f"--{name.replace('_', '-')} ({name} in Python)"

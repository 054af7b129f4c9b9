"""How an input's columns and values map to events."""

from collections.abc import Mapping
from dataclasses import dataclass, field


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
    """The unit of numbers ("s", "ms", "us" or "ns") or the strptime format of text. Inferred if None."""

"""Matching of an input's column names to event fields."""

import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import pyarrow as pa

from coengage.core.errors import InvalidEventError, describe_option
from coengage.events.read_options import IGNORED_COLUMN
from coengage.events.schema import EVENT_FIELDS, EventField

_IGNORED_CHARACTERS = re.compile(r":(token|float)(_seq)?$|[\W_]")  # RecBole's headers end with a type.
_MAX_DURATION = 10**8  # TimestampParser infers no unit for a smaller number.


def normalize_name(name: object) -> str:
    return _IGNORED_CHARACTERS.sub("", str(name)).casefold()


class ColumnMatcher:
    """`column_names` holds the columns that the caller named, by field. `partition_keys` are columns in a path."""

    fields: Sequence[EventField] = EVENT_FIELDS

    def __init__(self, column_names: Mapping[str, str] = {}, partition_keys: Iterable[str] = ()) -> None:
        self._column_names = column_names
        self._partition_keys = list(partition_keys)
        self._timestamp_alias: object = None
        # The nested values that hold a named column: `a` and `a.b` for the column `a.b.c`.
        self.parents = {name[: dot.start()] for name in column_names.values() for dot in re.finditer(r"\.", name)}
        # Beside `events.item`, `events.time` is the event's time. Beside `user.id`, `user.created_at` is not.
        self._event_parents = {parent for parent in self.parents if f"{parent}.id" not in column_names.values()}

    def match(self, names: Sequence[Any]) -> dict[str, Any]:
        """Map each event field that the input has to its column's name."""
        columns = {}
        for field in self.fields:
            candidates = self.find_candidates(names, field)
            if len(candidates) > 1:
                advice = f"name only one of them {field.name}, or set {describe_option(field.column_option)}"
                raise InvalidEventError(None, field.name, f"the columns {candidates!s:.300} all match; {advice}")
            if candidates:
                columns[field.name] = candidates[0]
        if "timestamp" not in self._column_names and "timestamp" not in normalize_name(
            columns.get("timestamp", "timestamp")
        ):
            self._timestamp_alias = columns["timestamp"]
        return columns

    def reject_durations(self, events: pa.Table) -> None:
        """Raise if an alias such as `time` gave `events` (EVENT_SCHEMA) small numbers as timestamps."""
        if self._timestamp_alias and ((times := events["timestamp"].to_numpy()) > 0)[times < _MAX_DURATION].any():
            advice = f"name the events' time timestamp, or set {describe_option('timestamp_column')} (- for none)"
            raise InvalidEventError(None, "timestamp", f"{self._timestamp_alias!r:.100} may hold durations; {advice}")

    def find_candidates(self, names: Sequence[Any], field: EventField) -> list[Any]:
        """Return the exact matches, else those that differ in case or punctuation, else the field's aliases."""
        expected = self._column_names.get(field.name, field.name)
        if expected == IGNORED_COLUMN:
            return []
        all_names = [*names, *(key for key in self._partition_keys if key not in names)]
        if matches := [name for name in all_names if name == expected]:
            return matches
        expected = normalize_name(expected)
        matches = [name for name in all_names if normalize_name(name) == expected]
        if matches or field.name in self._column_names:
            return matches
        return self._find_aliases(names, field) or self._find_aliases(self._partition_keys, field)

    def _find_aliases(self, names: Sequence[Any], field: EventField) -> list[Any]:
        pattern = re.compile(f"{normalize_name(field.name)}|{field.alias_pattern}")
        used_names = set(map(normalize_name, self._column_names.values()))
        aliases = []
        for name in names:
            parent, _, child = str(name).rpartition(".")
            is_alias = pattern.fullmatch(normalize_name(child if parent in self._event_parents else name))
            if is_alias and normalize_name(name) not in used_names:
                aliases.append(name)
        return aliases

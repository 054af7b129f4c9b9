"""Matching of an input's column names to event fields."""

import itertools
import operator
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import pyarrow as pa

from coengage.core.errors import InvalidEventError, describe_option
from coengage.events.id_text import format_name, normalize_name
from coengage.events.read_options import IGNORED_COLUMN
from coengage.events.schema import EVENT_FIELDS, ID_FIELDS, EventField

LIST_SUFFIX = "[]"  # A flattened record has the key `a[]` if its fields `a.*` are those of a list's element.
_MAX_DURATION = 10**8  # TimestampParser infers no unit for a smaller number.


def _find_spellings(names: Sequence[Any], expected: str) -> list[Any]:
    if matches := [name for name in names if name == expected]:
        return matches
    expected = normalize_name(expected)
    return [name for name in names if normalize_name(name) == expected]


def is_misspelling(name: object, expected: str) -> bool:
    """Return whether one added, missing, replaced or transposed letter separates the normalized names."""
    first, second = normalize_name(name), normalize_name(expected)
    start = sum(itertools.takewhile(bool, map(operator.eq, first, second)))
    first, second = first[start:], second[start:]
    is_transposed = first[:2] == second[1::-1] and first[2:] == second[2:]
    return first != second and (first[1:] in (second, second[1:]) or first == second[1:] or is_transposed)


class ColumnMatcher:
    """`column_names` holds the columns that the caller named, by field. `partition_keys` are columns in a path."""

    fields: Sequence[EventField] = EVENT_FIELDS

    def __init__(self, column_names: Mapping[str, str] = {}, partition_keys: Iterable[str] = ()) -> None:
        self._column_names = column_names
        self._partition_keys = list(partition_keys)
        self._timestamp_alias: object = None
        # The nested values that hold a named column: `a` and `a.b` for the column `a.b.c`.
        self.parents = {name[: dot.start()] for name in column_names.values() for dot in re.finditer(r"\.", name)}

    def match(self, names: Sequence[Any]) -> dict[str, Any]:
        """Map each event field that the input has to its column's name."""
        columns = {}
        for field in self.fields:
            candidates = self.find_candidates(names, field)
            if len(candidates) > 1:
                cause = f"the columns {candidates!s:.300} all match; name only one of them {field.name}"
                raise InvalidEventError(None, field.name, cause, f"or set {describe_option(field.column_option)}")
            if candidates:
                columns[field.name] = candidates[0]
        self._reject_misspellings(names, columns)
        if "timestamp" not in self._column_names and "timestamp" not in normalize_name(
            columns.get("timestamp", "timestamp")
        ):
            self._timestamp_alias = columns["timestamp"]
        return columns

    def reject_durations(self, events: pa.Table) -> None:
        """Raise if an alias such as `time` gave `events` (EVENT_SCHEMA) small numbers as timestamps."""
        if self._timestamp_alias and ((times := events["timestamp"].to_numpy()) > 0)[times < _MAX_DURATION].any():
            cause = f"{self._timestamp_alias!r:.100} may hold durations; name the events' time timestamp"
            advice = f"or set {describe_option('timestamp_column')} (- for none)"
            raise InvalidEventError(None, "timestamp", cause, advice)

    def _reject_misspellings(self, names: Sequence[Any], columns: Mapping[str, Any]) -> None:
        """Other unknown names are ignored, but this one would silently give each event the field's default."""
        for field in self.fields:
            if field.is_required or field.is_sparse or field.name in columns or field.name in self._column_names:
                continue
            for name in names:
                parent, _, child = format_name(name).rpartition(".")
                if (
                    is_misspelling(child if parent in self.parents else name, field.name)
                    and name not in columns.values()
                ):
                    cause = f"{name!r:.100} looks like a misspelling; name it {field.name}"
                    advice = f"or set {describe_option(field.column_option)} to it, or to {IGNORED_COLUMN} for none"
                    raise InvalidEventError(None, field.name, cause, advice)

    def find_candidates(self, names: Sequence[Any], field: EventField) -> list[Any]:
        """Return the exact matches, else those that differ in case or punctuation, else the field's aliases."""
        expected = self._column_names.get(field.name, field.name)
        if expected == IGNORED_COLUMN:
            return []
        used_names = [] if field.name in self._column_names else list(self._column_names.values())
        all_names = [*names, *(key for key in self._partition_keys if key not in names)]
        used_names = [name for used_name in used_names for name in _find_spellings(all_names, used_name)]
        all_names = [name for name in all_names if name not in used_names]
        if (matches := _find_spellings(all_names, expected)) or field.name in self._column_names:
            return matches
        aliases = self._find_aliases(all_names, field)
        return [name for name in aliases if name in names] or aliases

    def _find_aliases(self, names: Sequence[Any], field: EventField) -> list[Any]:
        pattern = re.compile(f"({normalize_name(field.name)})|{field.alias_pattern}")
        aliases, nested_names, uncertain_names = [], [], []
        for name in names:
            parent, _, child = format_name(name).rpartition(".")
            is_nested = parent in self.parents
            if child.endswith(LIST_SUFFIX) and format_name(name).removesuffix(LIST_SUFFIX) in self.parents:
                continue
            if not (match := pattern.fullmatch(normalize_name(child if is_nested else name))):
                continue
            is_entity, is_exact = f"{parent}.id" in self._column_names.values(), bool(match[1])
            if not is_nested or parent + LIST_SUFFIX in names or self._is_event(parent):
                aliases.append(name)
                if is_nested and is_entity and not self._is_event(parent) and "creat" in match[0]:
                    uncertain_names.append(name)  # The list may hold items or users, instead of events.
            elif is_exact and not is_entity:
                nested_names.append(name)
            elif is_exact or not is_entity:  # Beside `user.id`, `user.created_at` certainly describes the user.
                uncertain_names.append(name)
        if uncertain_names and set(aliases) <= set(uncertain_names) and not nested_names:
            advice = f"set {describe_option(field.column_option)} to it, or to {IGNORED_COLUMN} for none"
            raise InvalidEventError(None, field.name, f"{uncertain_names[0]!r:.100} may not be the event's; {advice}")
        return aliases + nested_names

    def _is_event(self, parent: str) -> bool:
        """Return whether the named columns show that a nested object is the event, and not its user or item."""
        fields = {field for field, name in self._column_names.items() if name.startswith(f"{parent}.")}
        return fields.issuperset(ID_FIELDS) or not fields.isdisjoint(("event_type", "timestamp"))

"""The reader of dicts, which may be nested."""

import contextlib
import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import itemgetter
from typing import Any

import numpy as np

from coengage.core.errors import InvalidInputError
from coengage.events.columns import LIST_SUFFIX
from coengage.events.python_values import LIST_TYPES
from coengage.events.readers.base import CHUNK_ROWS, Chunk, ColumnSelector

_CONTAINER_TYPES = frozenset({dict, list, set})
_MAX_LIST_DEPTH = 32
_MAX_COPY_DEPTH = 6  # An unused field may hold a cycle.


def read_records(records: Iterable[Any], selector: ColumnSelector) -> Iterator[Chunk]:
    if isinstance(records, Sequence):
        iterator, converter = iter(records), RecordConverter(selector, records)
    else:
        iterator, converter = map(_copy_containers, records), RecordConverter(selector)
    while batch := list(itertools.islice(iterator, CHUNK_ROWS)):
        yield converter.create_chunk(batch)


def _copy_containers(value: Any, depth: int = 0) -> Any:
    """A generator may change a dict or a list after it has yielded it."""
    if isinstance(value, dict) and depth < _MAX_COPY_DEPTH:
        if _CONTAINER_TYPES.isdisjoint(map(type, value.values())):
            return dict(value)
        return {key: _copy_containers(child, depth + 1) for key, child in value.items()}
    if isinstance(value, list | set) and depth < _MAX_COPY_DEPTH:
        return [_copy_containers(element, depth + 1) for element in value]
    return value


def flatten_record(record: Mapping[str, Any], parents: set[str], depth: int = 0) -> list[Mapping[str, Any]]:
    """Replace each of `parents` by its fields, named `parent.child`.

    A list gives one record per element, with the list's length under the key `parent[]`.
    """
    for parent in sorted(parents.intersection(record)):
        value = record[parent]
        if isinstance(value, LIST_TYPES):
            if depth > _MAX_LIST_DEPTH:
                raise InvalidInputError(f"{parent} is nested in more than {_MAX_LIST_DEPTH} lists")
            for other in parents:
                if len(value) > 1 < record.get(other + LIST_SUFFIX, 0) and not f"{parent}.".startswith(f"{other}."):
                    raise InvalidInputError(f"the named columns are in two lists, {other} and {parent}; use only one")
            record = {**record, parent + LIST_SUFFIX: len(value)}
            return [
                flat for element in value for flat in flatten_record({**record, parent: element}, parents, depth + 1)
            ]
        if isinstance(value, Mapping):
            others = {key: other for key, other in record.items() if key != parent}
            return flatten_record(others | {f"{parent}.{key}": child for key, child in value.items()}, parents, depth)
    return [record]


class RecordConverter:
    """Converts one input's records, in order. Each record's own keys are matched to the fields, as over HTTP."""

    def __init__(self, selector: ColumnSelector, all_records: Iterable[Any] = ()) -> None:
        """`all_records` is a second pass over the input. It is read only if the first chunk lacks a named column."""
        self._all_records = all_records
        self._selector = selector
        self._are_columns_checked = False
        self.row_count = 0

    def create_chunk(self, records: list[Any]) -> Chunk:
        """A ValueError among `records` stands for a row that could not be parsed."""
        rows = np.arange(self.row_count, self.row_count + len(records))
        self.row_count += len(records)
        malformed_rows = {}
        if set(map(type, records)) != {dict}:
            for row, record in zip(rows.tolist(), records, strict=True):
                if not isinstance(record, Mapping):
                    cause = f"expected a mapping of fields, got {type(record).__name__}"
                    malformed_rows[row] = str(record) if isinstance(record, ValueError) else cause
            rows = rows[~np.isin(rows, list(malformed_rows))]
            records = [record for record in records if isinstance(record, Mapping)]
        if self._selector.parents:
            groups = [flatten_record(record, self._selector.parents) for record in records]
            rows, records = rows.repeat(list(map(len, groups))), list(itertools.chain.from_iterable(groups))
        return Chunk(self._extract_columns(records), rows, malformed_rows=malformed_rows)

    def _check_columns(self, matches: dict[tuple[Any, ...], dict[str, Any]]) -> None:
        names = {field: name for match in matches.values() for field, name in match.items()}
        self._selector.check_columns(names, list(dict.fromkeys(itertools.chain.from_iterable(matches))))

    def _find_columns(self, matches: dict[tuple[Any, ...], dict[str, Any]]) -> None:
        """Raise if no record has a named column, before any row is saved without it. `matches` is by keys."""
        try:
            self._check_columns(matches)
        except InvalidInputError:
            seen_keys, has_ids = set(matches), set().union(*matches.values()).issuperset(self._selector.id_fields)
            for record in self._all_records if has_ids else ():
                flat_records = flatten_record(record, self._selector.parents) if isinstance(record, Mapping) else []
                for keys in set(map(tuple, flat_records)) - seen_keys:
                    seen_keys.add(keys)
                    if (match := self._selector.match(keys)) not in matches.values():
                        matches = matches | {keys: match}
                        with contextlib.suppress(InvalidInputError):
                            return self._check_columns(matches)
            raise

    def _extract_columns(self, records: list[Any]) -> dict[str, Any]:
        matches = {keys: self._selector.match(keys) for keys in dict.fromkeys(map(tuple, records))}
        names = {field: name for match in matches.values() for field, name in match.items()}
        if records and not self._are_columns_checked:
            self._find_columns(matches)
            self._selector.check_first_row(records[0])
            self._are_columns_checked = True
        columns, partitions = {}, self._selector.partitions
        for field in dict.fromkeys([*self._selector.id_fields, *names]):
            name = names.get(field, field)
            if all(match.get(field) == name and name in keys for keys, match in matches.items()):
                columns[field] = list(map(itemgetter(name), records))
            else:
                keys: list[Any] = [matches[tuple(record)].get(field) for record in records]
                absent = self._selector.get_absent_value(field)
                columns[field] = [
                    record.get(key, partitions.get(key, absent)) for record, key in zip(records, keys, strict=True)
                ]
        return columns

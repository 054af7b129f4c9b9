"""The entry point from dicts, data frames and files to item tables (see item_validation.py)."""

import contextlib
import csv
import re
import warnings
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.errors import InvalidEventError, InvalidInputError, describe_option
from coengage.events.invalid_rows import reject_rows
from coengage.events.item_validation import ABSENT, check_names, normalize_items
from coengage.events.read_options import IGNORED_COLUMN, ItemReadOptions
from coengage.events.readers.base import NESTED_ADVICE, TIME_INDEX_NAME, Chunk, ColumnSelector
from coengage.events.readers.cell_ids import LITERAL, CellIdConverter, matches_all, parse_list
from coengage.events.readers.conversion import ChunkConverter, simplify_column
from coengage.events.schema import EVENT_FIELDS
from coengage.events.tables import ReadReport, Source, read_tables

# pandas and R write their row numbers under these names.
_IGNORED_NAME = re.compile(rf"|{IGNORED_COLUMN}|{re.escape(TIME_INDEX_NAME)}|__index_level_\d+__|Unnamed: \d+")
# A list of JSON, Python or NumPy, or an array of PostgreSQL or DuckDB. Other cells are single values.
_LIST_CELL = r"(?s)^(\[.*\]|\{.*\})$"
_LITERAL, _LITERALS = re.compile(LITERAL), re.compile(rf"({LITERAL}([\s,]+|$))*")


class ItemSelector(ColumnSelector):
    """Every column but the ID's is an attribute, and is its own field."""

    options: ItemReadOptions
    fields = tuple(field for field in EVENT_FIELDS if field.name == "item_id")
    kept_markers = frozenset({"NA"})  # Namibia, or North America.

    def match(self, names: Sequence[Any]) -> dict[str, Any]:
        columns = super().match(names)
        id_name, selected_names = columns.get("item_id"), self.options.attributes
        for name in [*names, *(key for key in self.partitions if key not in names)]:
            is_selected = not _IGNORED_NAME.fullmatch(str(name)) if selected_names is None else name in selected_names
            if is_selected and name != id_name:
                if name in columns:
                    raise InvalidInputError(f"two columns give {name!r:.100}; rename or leave out one of them")
                columns[name] = name
        return columns

    def check_columns(self, columns: dict[str, Any], names: Sequence[Any], advice: str = NESTED_ADVICE) -> None:
        self.check_fields(columns, names, advice)
        if missing_names := sorted(set(self.options.attributes or ()) - {*columns, ""}):
            cause = f"no columns {missing_names!s:.300} among {list(names)!s:.300}"
            raise InvalidInputError(f"{cause}; correct {describe_option('attributes')}")
        check_names(columns.keys() - {"item_id"})
        self._on_columns(columns)

    def get_absent_value(self, field: str) -> object:
        return None if field == "item_id" else ABSENT


def _parse_list_cell(text: str) -> list[str] | None:
    """Return the values of a cell that matches _LIST_CELL, or None if it is malformed."""
    content = text[1:-1].strip()
    if _LITERALS.fullmatch(content):
        literals = [groups[0] for groups in _LITERAL.findall(content)]
        if "\\" not in content:  # Only escapes need a parser, which is much slower.
            return [literal if literal[-1].isdigit() else literal[1:-1] for literal in literals]
        with contextlib.suppress(InvalidEventError):
            return list(map(str, parse_list(f"[{','.join(literals)}]".encode(), 0)))
    if re.search(r"""^[\[{']|[\r\n]|"\s*:""", content):  # Nested lists, or objects.
        return None
    with contextlib.suppress(csv.Error):
        values = next(csv.reader([content], escapechar="\\", skipinitialspace=True, strict=True))
        return [value.strip() for value in values if value not in ("NULL", "null")]
    return None


class ItemConverter(ChunkConverter):
    options: ItemReadOptions

    def __init__(self, options: ItemReadOptions) -> None:
        super().__init__(options)
        self._number_converters: dict[str, CellIdConverter] = {}

    def convert_columns(self, chunk: Chunk) -> pa.Table:
        columns = chunk.columns
        if chunk.has_untyped_cells:
            columns = {name: self._parse_cells(cells, name) for name, cells in columns.items()}
        items = normalize_items(columns)
        if not isinstance(chunk.columns["item_id"], list) and len(pc.unique(items["item_id"])) < len(items):
            advice = "to give it several values, write them as a list in one row"
            warnings.warn(f"an item has several rows, and its last row replaces the others; {advice}", stacklevel=1)
        return items

    def _parse_cells(self, cells: pa.Array, name: str) -> pa.Array:
        """Return the lists, numbers and booleans of delimited text as a typed table would give them."""
        if name != "item_id" and (lists := self._parse_lists(cells, name)) is not None:
            return lists
        texts = simplify_column(cells, name)
        if texts.null_count == len(texts):
            return texts
        if name != "item_id":
            if matches_all(texts, "^(True|False|TRUE|FALSE)$"):
                return pc.ascii_lower(texts)
            if self.options.null_markers is None and pc.any(pc.equal(texts, "NA")).as_py():
                advice = f"if it marks missing values, set {describe_option('null_markers')} to NA"
                warnings.warn(f"NA is read as a value of {name}; {advice}", stacklevel=1)
            if not self.options.list_separator and pc.any(pc.match_substring_regex(texts, r"[|;]|\D,\S")).as_py():
                advice = f"if they are lists, set {describe_option('list_separator')}"
                warnings.warn(f"cells of {name} have one of |;, and are read as one value each; {advice}", stacklevel=1)
        converter = self._number_converters.setdefault(name, CellIdConverter(name, self.options.id_format))
        return converter.convert_numbers(texts)

    def _parse_lists(self, cells: pa.Array, name: str) -> pa.Array | None:
        """Return None if no cell is a list. Each distinct cell is parsed once."""
        separator = self.options.list_separator
        has_separator = separator and pc.any(pc.match_substring(cells, separator)).as_py()
        if not has_separator and not pc.any(pc.match_substring_regex(cells, _LIST_CELL)).as_py():
            return None

        def parse_cell(cell: bytes) -> list[bytes] | None:
            with contextlib.suppress(UnicodeError):
                if re.match(_LIST_CELL, text := cell.decode()):
                    values = _parse_list_cell(text)
                else:
                    values = [value.strip() for value in text.split(separator)] if separator else [text]
                return None if values is None else [value.encode() for value in values]
            return None

        distinct_cells = pc.unique(cells := cells.fill_null(b""))
        distinct_lists = pa.array(map(parse_cell, distinct_cells.to_pylist()), pa.list_(pa.string()))
        lists = distinct_lists.take(pc.index_in(cells, distinct_cells))
        reject_rows(lists.is_null(), name, 'expected UTF-8 text, or a list such as ["DE", "FR"]', cells)
        return lists


def read_items(sources: Iterable[Source], options: ItemReadOptions, report: ReadReport) -> Iterator[pa.Table]:
    """Yield item tables, in input order."""
    for source in sources:
        yield from read_tables(source, "items", ItemSelector, ItemConverter(options), report)

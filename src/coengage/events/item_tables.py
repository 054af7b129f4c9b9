"""The entry point from dicts, data frames and files to item tables (see item_validation.py)."""

import re
import warnings
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.errors import InvalidEventError, InvalidInputError, describe_option
from coengage.events.invalid_rows import reject_rows
from coengage.events.item_cells import CONVERTIBLE_CELL, parse_cell, split_text
from coengage.events.item_validation import ABSENT, check_names, normalize_items
from coengage.events.read_options import IGNORED_COLUMN, ItemReadOptions
from coengage.events.readers.base import TIME_INDEX_NAME, Chunk, ColumnSelector
from coengage.events.readers.cell_ids import CellIdConverter
from coengage.events.readers.conversion import ChunkConverter, simplify_column
from coengage.events.schema import EVENT_FIELDS
from coengage.events.tables import ReadReport, Source, read_tables
from coengage.events.validation import is_text_type

# pandas and R write their row numbers under these names.
_IGNORED_NAME = re.compile(rf"|{IGNORED_COLUMN}|{re.escape(TIME_INDEX_NAME)}|__index_level_\d+__|Unnamed: \d+")


class ItemSelector(ColumnSelector):
    """Every column but the ID's is an attribute, and is its own field."""

    options: ItemReadOptions
    fields = tuple(field for field in EVENT_FIELDS if field.name == "item_id")
    kept_markers = frozenset({"NA"})  # Namibia, or North America.
    reads_working_directory = False  # Any `name=value` in it would use up one of the cluster's attribute names.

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

    def check_fields(self, columns: dict[str, Any], names: Sequence[Any], advice: str) -> None:
        super().check_fields(columns, names, advice)
        if missing_names := sorted(set(self.options.attributes or ()) - {*columns, ""}):
            cause = f"no columns {missing_names!s:.300} among {list(names)!s:.300}"
            raise InvalidInputError(f"{cause}; correct {describe_option('attributes')}")
        check_names(columns.keys() - {"item_id"})

    def warn_about_times(self, names: Iterable[Any]) -> None:
        """Items have no timestamp."""

    def get_absent_value(self, field: str) -> object:
        return None if field == "item_id" else ABSENT


class ItemConverter(ChunkConverter):
    options: ItemReadOptions

    def __init__(self, options: ItemReadOptions) -> None:
        super().__init__(options)
        self._id_converter = CellIdConverter("item_id", options.id_format)

    def convert_columns(self, chunk: Chunk) -> pa.Table:
        columns = dict(chunk.columns)
        for name, values in chunk.columns.items():
            if name != "item_id":
                columns[name] = self._parse_cells(values, name) if chunk.is_untyped(name) else self._split_texts(values)
            elif chunk.is_untyped(name):
                self._id_converter.reject_lists(values)
                columns[name] = self._id_converter.convert_numbers(simplify_column(values, name))
        items = normalize_items(columns)
        if not isinstance(chunk.columns["item_id"], list) and len(pc.unique(items["item_id"])) < len(items):
            advice = "to give it several values, write them as a list in one row"
            warnings.warn(f"an item has several rows, and its last row replaces the others; {advice}", stacklevel=1)
        return items

    def _split_texts(self, values: Any) -> Any:
        """Apply `list_separator` to the texts of a typed column. The elements of its lists stay whole."""
        separator = self.options.list_separator
        if not separator or not (isinstance(values, list) or is_text_type(values.type)):
            return values
        cells = values if isinstance(values, list) else values.cast(pa.large_string()).to_pylist()
        return [split_text(cell, separator) if isinstance(cell, str) else cell for cell in cells]

    def _parse_cells(self, cells: pa.Array, name: str) -> pa.Array:
        """Return the values that a typed table would give. Each distinct cell is parsed once, by itself."""
        separator = self.options.list_separator
        distinct_cells = pc.unique(cells := cells.fill_null(b""))
        if self.options.null_markers is None and pc.equal(distinct_cells, b"NA").true_count:
            advice = f"if it marks missing values, set {describe_option('null_markers')} to NA"
            warnings.warn(f"NA is read as a value of {name}; {advice}", stacklevel=1)
        if not separator and pc.match_substring_regex(distinct_cells, r"^([^\[{(].*)?([|;]|[^\d\[{(],\S)").true_count:
            advice = f"if they are lists, set {describe_option('list_separator')}"
            warnings.warn(f"cells of {name} have one of |;, and are read as one value each; {advice}", stacklevel=1)
        has_separator = separator and pc.match_substring(distinct_cells, separator).true_count
        if not has_separator and not pc.match_substring_regex(distinct_cells, CONVERTIBLE_CELL).true_count:
            return cells

        def parse_values(cell: bytes) -> list[bytes] | None:
            try:
                return [value.encode() for value in parse_cell(cell.decode(), separator, self.options.id_format)]
            except InvalidEventError as error:
                raise InvalidEventError(pc.index(cells, cell).as_py(), name, error.cause) from None
            except (ValueError, ArithmeticError):
                return None

        distinct_lists = pa.array(list(map(parse_values, distinct_cells.to_pylist())), pa.list_(pa.string()))
        lists = distinct_lists.take(pc.index_in(cells, distinct_cells))
        reject_rows(lists.is_null(), name, 'expected UTF-8 text, or a list such as ["DE", "FR"]', cells)
        return lists


def read_items(sources: Iterable[Source], options: ItemReadOptions, report: ReadReport) -> Iterator[pa.Table]:
    """Yield item tables, in input order."""
    for source in sources:
        yield from read_tables(source, "items", ItemSelector, ItemConverter(options), report)

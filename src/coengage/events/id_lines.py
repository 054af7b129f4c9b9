"""Lists with one item ID per line, as `list-hidden` writes them and `hide --file` reads them.

A line is an ID as written, or a JSON string. An ID is written as a JSON string if it could be misread otherwise.
"""

import json
import re
from collections.abc import Collection, Sequence

from coengage.core.errors import InvalidInputError
from coengage.events.id_text import normalize_name
from coengage.events.item_tables import read_items
from coengage.events.read_options import ItemReadOptions
from coengage.events.readers.header import MAX_TITLE_LINES, SEPARATORS, split_line
from coengage.events.readers.input_file import InputFile
from coengage.events.readers.paths import list_files
from coengage.events.tables import ReadReport, list_sources, prefix_errors
from coengage.events.validation import validate_id

_SEPARATORS = [separator for separator in SEPARATORS if separator != " "]
# Padding, a tab, a byte order mark, single quotes, JSON, or an integer that a tool wrote as a float.
# Then a table's borders, a row number, a spreadsheet's text formula, Python's bytes, or the Ctrl-Z of DOS.
_AMBIGUOUS_LINE = re.compile(
    r"""^\s|[\s,;]$|[\t\0\ufeff]|^'.*'$|^[\[{](["'{]|[\d ,]*\]?$)|^-?\d+(\.0+|[.\d]*[eE]\+\d+)$"""
    r"""|^[|│┃║].*[|│┃║]$|^\d+  |^=".*"$|^b'.*'$|\x1a"""
)
_ADVICE = (
    "for a table, set --item-column, or --columns if it has no header; "
    "otherwise correct the line, put the ID in double quotes, or set --id-format to text to read each line as written"
)


def format_lines(item_ids: Sequence[str]) -> list[str]:
    lines = [_format_line(item_id, False) for item_id in item_ids]
    return [_format_line(item_id, True) for item_id in item_ids] if _has_common_separator(lines) else lines


def _has_common_separator(lines: Collection[str]) -> bool:
    """Return whether most lines have one separator. A table's title, rules and footer may lack it."""
    return any(2 * sum(separator in line for line in lines) > len(lines) for separator in _SEPARATORS)


def _format_line(item_id: str, has_columns: bool) -> str:
    is_plain = item_id.isprintable() and not item_id.startswith(('"', "BZh"))  # The signature of bzip2 is printable.
    if is_plain and not _AMBIGUOUS_LINE.search(item_id) and not has_columns:
        line = item_id
    else:
        line = json.dumps(item_id, ensure_ascii=not item_id.isprintable())
    if _count_header_cells(line):
        return '"\\u' + item_id.encode("utf-16-be").hex(" ", 2).replace(" ", "\\u") + '"'
    return line


def read_item_ids(path: str, options: ItemReadOptions, report: ReadReport) -> list[str]:
    """Return the IDs of tables, or of .txt files with one ID per line. `options.attributes` must be empty."""
    has_table_option = any(value for name, value in vars(options).items() if (name, value) != ("id_format", "text"))
    may_be_list = path.lower().endswith(".txt") and not has_table_option
    if may_be_list:
        with prefix_errors(path):
            files = list_files(path)
    item_ids = []
    for file in files if may_be_list else list_sources(path, options):
        assert isinstance(file, InputFile)
        with prefix_errors(file.path):
            file_ids = _read_lines(file, is_literal=options.id_format == "text") if may_be_list else None
        if file_ids is None:
            file_ids = [text for items in read_items([file], options, report) for text in items["item_id"].to_pylist()]
        item_ids += file_ids
    return item_ids


def _count_header_cells(line: str) -> int:
    """Return 0 unless `line` names the column item_id."""
    rows = [split_line(line, separator) for separator in SEPARATORS] if "itemid" in normalize_name(line) else []
    return max((len(cells) for cells in rows if "itemid" in map(normalize_name, cells)), default=0)


def _read_lines(file: InputFile, is_literal: bool) -> list[str] | None:
    """Return None if `file` has a header."""
    with file.open_text(newline=None) as text:
        lines = {number: line.removesuffix("\n") for number, line in enumerate(text, 1) if not line.isspace()}
    for index, (number, line) in zip(range(MAX_TITLE_LINES), lines.items(), strict=False):
        if (cell_count := _count_header_cells(line)) and (index == 0 or not is_literal):
            if index == 0 or (cell_count > 1 and any(map(line.__contains__, _SEPARATORS))):
                return None
            raise InvalidInputError(f"line {number}: {line!r:.100} may be a header or an ID; {_ADVICE}")
    has_columns = _has_common_separator(lines.values())
    item_ids = []
    for number, line in lines.items():
        is_quoted = line.startswith('"') and not is_literal
        if not is_quoted and not is_literal and (has_columns or _AMBIGUOUS_LINE.search(line)):
            raise InvalidInputError(f"line {number}: {line!r:.100} may not be one ID as written; {_ADVICE}")
        try:
            item_ids.append(validate_id(json.loads(line) if is_quoted else line, "item_id"))
        except ValueError as error:
            raise InvalidInputError(f"line {number}: {line!r:.100} is not one ID ({error}); {_ADVICE}") from error
    return item_ids

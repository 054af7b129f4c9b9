"""Finding the header and the separator of delimited text."""

import csv
import difflib
import itertools
import re
import statistics
import warnings
from collections.abc import Sequence
from typing import NamedTuple

from coengage.core.errors import InvalidInputError, describe_option
from coengage.events.id_text import normalize_name
from coengage.events.readers.base import TIME_INDEX_NAME, ColumnSelector

MAX_TITLE_LINES = 50
SEPARATORS = (",", "\t", ";", "|", "::", "\x01", " ")
SUBSTITUTE_SEPARATOR = "\x1f"  # CSV parsers take one character, so this replaces a longer separator.
_COLUMNS_ADVICE = f"if the file has no header, set {describe_option('columns')}, such as user_id,item_id,-,timestamp"
# A line without values: separators, a rule, or the row count that SQL shells print.
ROW_COUNT_PATTERN = r"\(\d+ rows?( affected)?\)"
DECORATION = re.compile(rf'[\s",;:|+=`\x01\x1f-]*|{ROW_COUNT_PATTERN}\s*')
_UNIT = r"[(\[](id|-)[)\]]"
# A cell of a second header row: a unit in brackets, or a type of ClickHouse, SQL, pandas or Polars.
_ANNOTATION = re.compile(
    rf"(?i){_UNIT}|<?((u|big|small|tiny)?int(eger|[248]|16|32|64|128|256)?|long|float([48]|16|32|64)?|double"
    r"|decimal|number|numeric|(fixed)?str(ing)?|utf8|text|n?(char|varchar2?)|character( varying)?|chr|dbl|object|uuid"
    r"|categor(y|ical)|nullable|lowcardinality|array|enum(8|16)?|bool(ean)?)(\(.*\))?>?"
)
_ID_COLUMN_NAME = re.compile(r"(?i:(user|item|[a-z]+[_ ])id|(user|item)$)|[A-Za-z][a-z]{3,}I[dD]")


class Header(NamedTuple):
    line_count: int  # The lines before the first row.
    separator: str
    names: list[str]
    columns: dict[str, str]  # By event field.


def split_line(line: str, separator: str) -> list[str]:
    line = line[: csv.field_size_limit()].replace(separator, SUBSTITUTE_SEPARATOR)
    return [cell.strip() for cell in next(csv.reader([line], delimiter=SUBSTITUTE_SEPARATOR, skipinitialspace=True))]


def count_id_columns(names: Sequence[object], selector: ColumnSelector) -> int:
    return sum(bool(selector.find_candidates(names, field)) for field in selector.fields if field.is_required)


def find_header(lines: list[str], separators: Sequence[str], selector: ColumnSelector) -> Header:
    """Choose the first line and separator that give both ID columns, or else the most columns."""
    best_score: tuple[int, ...] = (-1,)
    for index, line in enumerate(lines or [""]):
        for candidate in separators:
            cells = split_line(line, candidate)
            cell_counts = () if candidate == " " else (sum(map(bool, cells)), len(cells))
            if (score := (count_id_columns(cells, selector), *cell_counts)) > best_score:
                best_score, line_count, separator, names = score, index + 1, candidate, cells
        if best_score[0] == len(selector.id_fields):
            break
    rows = [dict(zip(names, split_line(line, separator), strict=False)) for line in lines[line_count:]]
    if rows and names[:1] == [""] and re.match(r"\d{4}-\d\d-\d\d", rows[0].get("", "")):
        names[0] = TIME_INDEX_NAME
    advice = f" or {describe_option('separator')}" if len(names) < 2 else ""
    columns = selector.select(names, f"{advice}; {_COLUMNS_ADVICE}")
    id_names = [columns[field] for field in selector.id_fields]
    if all(name.startswith("'") for name in id_names):
        raise InvalidInputError(f"line {line_count} has single quotes; export the file with double quotes or none")
    if is_data_row(names, id_names, rows):
        raise InvalidInputError(f"line {line_count} holds values, not names: {names!s:.300}; {_COLUMNS_ADVICE}")
    annotation_count = _count_annotation_lines(lines, Header(line_count, separator, names, columns), rows, selector)
    data_lines = [line for line in lines[line_count + annotation_count :] if _has_values(line)]
    _reject_shared_punctuation(data_lines, Header(line_count, separator, names, columns), selector)
    if len(names) == 1 and len(separators) > 1 and not selector.options.id_format and _has_row_names(data_lines):
        advice = f"name every column in the header, or set {describe_option('id_format')} to text if they are IDs"
        raise InvalidInputError(f"lines such as {data_lines[0]!r:.100} may have more than one column; {advice}")
    warn_about_skipped_lines(lines[: line_count - 1] + lines[line_count : line_count + annotation_count])
    selector.check_first_row(rows[annotation_count] if annotation_count < len(rows) else {})
    return Header(line_count + annotation_count, separator, names, columns)


def _has_values(line: str) -> bool:
    return any(map(str.isalnum, line)) and not DECORATION.fullmatch(line)


def _is_majority(matches: Sequence[object]) -> bool:
    return 2 * sum(map(bool, matches)) > len(matches)


def _has_row_names(lines: list[str]) -> bool:
    """Recognize a first column without a name, as R's `write.table` and pandas' `to_string` write it."""
    is_numbered = _is_majority([line.startswith(f"{number} ") for number, line in enumerate(lines, 1)])
    return is_numbered or _is_majority([re.search(r"\t|^\d+  ", line.strip()) for line in lines])


def _reject_shared_punctuation(lines: list[str], header: Header, selector: ColumnSelector) -> None:
    """Names match without their punctuation. If `lines` have it too, it is the file's syntax and no part of a value."""
    rows = [dict(zip(header.names, split_line(line, header.separator), strict=False)) for line in lines]
    for field, name in header.columns.items():
        if selector.options.id_format or name in selector.options.column_names.values():
            continue
        for match in re.finditer(r"^\W|\W$" if field in selector.id_fields else r"^~|[,;|~]$", name):
            has_affix = str.endswith if match.start() else str.startswith
            if _is_majority([has_affix(row.get(name, ""), match[0]) for row in rows]):
                raise InvalidInputError(
                    f"line {header.line_count}: the name {name!r:.100} and its values have {match[0]!r}; remove it, "
                    f"set {describe_option('separator')}, or set {describe_option('id_format')} to text to keep it"
                )


def _count_annotation_lines(
    lines: list[str], header: Header, rows: list[dict[str, str]], selector: ColumnSelector
) -> int:
    """Count the leading `rows` that are empty, rules, repeated names, units or the one row of column types."""
    id_names, has_types = [header.columns[field] for field in selector.id_fields], False
    for index, row in enumerate(rows):
        cells = [row.get(name, "") for name in id_names]
        repeats_names = list(map(normalize_name, cells)) == list(map(normalize_name, id_names))
        is_rule = DECORATION.fullmatch(line := lines[header.line_count + index]) and re.search("--|==", line)
        has_units = has_types and all(re.fullmatch(_UNIT, cell) for cell in cells)
        if is_rule or repeats_names or has_units or not any(row.values()):
            continue
        time_text = row.get(header.columns.get("timestamp", "timestamp"), "")
        if has_types or not all(map(_ANNOTATION.fullmatch, cells)) or re.search(r"^\d|\d{4}", time_text):
            return index
        type_cells = cells if len(cells) > 1 else list(row.values())  # One ID such as INT16 proves nothing.
        are_types = len(type_cells) > 1 and all(map(_ANNOTATION.fullmatch, type_cells))
        if not time_text and (not are_types or "".join(type_cells).isalpha()):
            if selector.options.id_format:
                return index
            advice = f"remove the line, or set {describe_option('id_format')} to text if they are IDs"
            raise InvalidInputError(f"line {header.line_count + index + 1}: {cells} may be column types; {advice}")
        has_types = not all(re.fullmatch(_UNIT, cell) for cell in cells)
    return len(rows)


def warn_about_skipped_lines(lines: Sequence[str]) -> None:
    """Report those of `lines` that have any text."""
    if texts := [line.strip() for line in lines if not DECORATION.fullmatch(line)]:
        message = f"skipped {len(texts)} lines as titles, headers, column types or rows without IDs: {texts!s:.300}"
        warnings.warn(message, stacklevel=1)


def is_data_row(names: list[str], id_names: list[str], rows: list[dict[str, str]]) -> bool:
    """Recognize a first row whose values the caller passed as column names, which would drop that row."""
    labels = list(filter(None, names))
    is_numbered = labels == list(map(str, range(len(labels))))  # As pandas names columns by default.
    if is_numbered or any(map(_ID_COLUMN_NAME.match, id_names)):
        return False
    has_number = any(re.fullmatch(r"-?\d[-\d.:/ TZ+]*", name) for name in id_names)
    has_timestamp = any(re.match(r"\d{9}|[-\d/.]{8,10}[ T]\d+:\d\d", name) for name in names)
    repeats_id = any(sum(row.get(name) == name for name in id_names) == 1 for row in rows)
    return has_number or has_timestamp or repeats_id


def _reject_unnamed_columns(lines: list[str], separator: str, candidates: Sequence[str], name_count: int) -> None:
    """With too few names, `separator` may be one that no line has, or that separates a list within a cell."""
    lines = list(filter(_has_values, lines))
    for other in candidates if name_count == 1 or separator == "|" else ():
        if other != separator and _is_majority([len(split_line(line, other)) > name_count for line in lines]):
            raise InvalidInputError(
                f"most lines have over {name_count} columns if {other!r} separates them; "
                f"name every column in {describe_option('columns')}, or set {describe_option('separator')}"
            )


def _is_plausible_separator(other: str, line: str, separator: str, names: list[str], id_names: list[str]) -> bool:
    """Return whether `other` splits `line` into at least one cell for each of `names`."""
    if other == separator or (separator in ("\t", "\x01") and other.isprintable()):
        return False
    if other != " ":
        return line.count(other) + 1 >= len(names)
    # Text IDs often have spaces, as in `ana,Gas stove`, which would give the user `ana,Gas`.
    cells = line.split()
    has_plain_ids = not any(separator in cell for cell in cells[: max(map(names.index, id_names), default=0) + 1])
    return 1 < len(names) <= len(cells) and (has_plain_ids or cells[0].isdigit())


def _may_be_space_separated(lines: list[str], separator: str) -> bool:
    """Return False only for titles or names beside a column of single words, as in `Toy Story (1995),17`."""
    columns = zip(*(row for line in lines if len(row := split_line(line, separator)) > 1), strict=False)
    if not any(_is_majority([" " not in cell for cell in column]) for column in columns):
        return True
    rows = [line.split() for line in lines]
    if _is_majority([separator in row for row in rows]):
        return False
    usual_length = statistics.mode(map(len, rows))
    return _is_majority([row[0].isdigit() for row in rows]) or _is_majority([len(row) == usual_length for row in rows])


def _reject_separators_in_ids(lines: list[str], separator: str, names: list[str], id_names: list[str]) -> None:
    """Raise if `separator` may be part of a value, as the decimal comma of `1;2;4,5` is."""
    lines = [re.sub(r'"[^"]*"', "_", line) for line in lines if _has_values(line)]
    rows = [split_line(line, separator) for line in lines]
    id_indexes = list(map(names.index, id_names))
    for other in SEPARATORS:
        # A separator in an earlier cell would shift the IDs. Spaces are too common there, as in timestamps.
        indexes = id_indexes if other == " " else range(max(id_indexes, default=-1) + 1)
        matches = [
            _is_plausible_separator(other, line, separator, names, id_names)
            and any(other in cell for index, cell in enumerate(row) if index in indexes)
            for line, row in zip(lines, rows, strict=True)
        ]
        if _is_majority(matches) and (other != " " or _may_be_space_separated(lines, separator)):
            raise InvalidInputError(
                f"either {separator!r} or {other!r} may separate the columns; "
                f"set {describe_option('separator')}, and name every column in {describe_option('columns')}"
            )


def list_field_indexes(names: Sequence[str], selector: ColumnSelector) -> list[list[int]]:
    """Return, for each field, the indexes of the `names` that match it."""
    return [
        [names.index(name) for name in selector.find_candidates(names, field) if name in names]
        for field in selector.fields
    ]


def create_header(lines: list[str], separators: Sequence[str], selector: ColumnSelector, names: list[str]) -> Header:
    """Choose the separator for the `names` that the caller gave. They replace a header with usual ID names."""
    columns = selector.select(names, "")
    absent_fields = [field.name for field in selector.fields if field.name not in columns]
    for name in set(names) - set(columns.values()):
        if matches := difflib.get_close_matches(name, absent_fields, cutoff=0.75):
            raise InvalidInputError(f"{describe_option('columns')} has {name!r}; write {matches[0]}, or - to ignore it")
    for (index, line), separator in itertools.product(enumerate(lines), separators):
        cells = split_line(line, separator)
        # A space separates only lines without another separator: it also occurs inside timestamps and titles.
        if len(cells) == len(names) and (separator != " " or not any(other in line for other in separators[:-1])):
            _reject_unnamed_columns(lines[index:], separator, separators[:-1], len(names))
            id_names = [columns[field] for field in selector.id_fields if columns[field] in names]
            id_cells = [cells[names.index(name)] for name in id_names]
            has_field_name = not {"userid", "itemid"}.isdisjoint(map(normalize_name, id_cells))
            is_header = has_field_name or (len(id_cells) > 1 and all(map(_ID_COLUMN_NAME.fullmatch, id_cells)))
            if is_header:
                warn_about_skipped_lines(lines[: index if has_field_name else index + 1])
            if len(separators) > 1 and not (is_header and len(names) > 1):  # A header shows the separator.
                _reject_separators_in_ids(lines[index:], separator, names, id_names)
            return Header(index + 1 if is_header else 0, separator, names, columns)
    raise InvalidInputError(
        f"expected {len(names)} columns, got the line {''.join(lines[:1])!r:.200}; "
        f"name every column in {describe_option('columns')}, or set {describe_option('separator')}"
    )

"""IDs in delimited text and spreadsheets, where floats and lists look like any other text."""

import ast
import contextlib
import decimal
import itertools
import json
import re
import warnings
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.errors import InvalidEventError, describe_option

QUOTED_TEXT = r"""(?:'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*")"""
_ZERO_FRACTION = r"(\.0+|,00?)"
_FLOAT = rf"^(-?(?:0|[1-9]\d*)){_ZERO_FRACTION}$"
_FLOAT_OR_INTEGER = rf"^-?(0|[1-9]\d*){_ZERO_FRACTION}?$"
_GROUPED_INTEGER = r"^[1-9]\d?\d?([,.'\pZ]\d{3})*$"
_EXPONENT = r"^-?\d(\.\d+)?[eE][+-]?\d\d?$"
_ROUNDED = r"^-?(\d(([.,]\d*)?[eE]\+|\.\d+[eE])\d\d?|\d{16,}\.0)$"  # Hexadecimal IDs such as 1e5 don't match.
_TEXT_FORMULA = r'^="([^"]*)"$'  # Exports write ="007", so that a spreadsheet keeps the zeros.
_ELEMENT = rf"(?:{QUOTED_TEXT}|-?(?:0|[1-9]\d*))"
_LIST = rf"^(\[({_ELEMENT}(, ?{_ELEMENT})*)?\]|\({_ELEMENT}(,|(, {_ELEMENT})+)\)|\(\))$"
_BRACED_LIST = rf'^\{{([^"].*|{QUOTED_TEXT}),.*\}}$'
_NUMPY_NUMBER = r"(-?\d+\.?|nan|\.\.\.)"
# An array of NumPy, any list whose first element is quoted, or a set of one text.
_PRINTED_LIST = rf"^\[(\s*{_NUMPY_NUMBER}(\s+{_NUMPY_NUMBER})+|{QUOTED_TEXT}[\s,][\s\S]*)\]$|^\{{{QUOTED_TEXT}\}}$"
_LITERAL = (
    rf"(b?{QUOTED_TEXT}|-?\d[-+.\deE]*|-?inf|(?i:none|null|nan|true|false)|<NA>|(np\.\w+|Decimal|UUID)\([^()]*\))"
)
# The first element decides, unless text follows a closing bracket, as in `(1, 2, 3) Go (Live)`.
_ELEMENTS = rf"""[\s\[(]*{_LITERAL}\s*,({QUOTED_TEXT}|[^)\]}}'"]|[)\]}}][\s)\]}}]*[,(\[])*([)\]}}][\s)\]}}]*)?"""
_PRINTED_TUPLE = rf"^\({_ELEMENTS}\)$"
_PYTHON_COLLECTION = rf"{_LIST}|{_PRINTED_LIST}|{_PRINTED_TUPLE}|^\[{_ELEMENTS}\]$|^\{{{_ELEMENTS}\}}$"
_LIST_OR_NAME = r"^(\[-?\d*\]|\(\))$"
_BRACKETED = r"(?s)^(\[.*\]|\{[^:]*\}|\(\))$"
_GUID = r"^\{[0-9A-Fa-f]{8}-[-0-9A-Fa-f]{27}\}$"
_OPTION = describe_option("id_format")
_ROUNDING_CAUSE = (
    "is a float in scientific notation or of over 15 digits, so different IDs may have been rounded to it; "
    f"export the IDs as text, or set {_OPTION} to number or text if they are exact"
)
_NUMBER_ADVICE = f"set {_OPTION} to number if 12.0 is the ID 12, or else to text"
_LIST_ADVICE = f"export one item per row, or set {_OPTION} to text"


def matches_all(ids: pa.Array, pattern: str) -> bool:
    """Nulls match. The first values are checked first, because they usually decide."""
    return all(pc.all(pc.match_substring_regex(part, pattern), min_count=0).as_py() for part in (ids[:16], ids))


def reject_matches(ids: pa.Array, pattern: str, field: str, cause: str) -> None:
    reject_cells(ids, pc.match_substring_regex(ids, pattern), field, cause)


def reject_cells(cells: pa.Array, is_ambiguous: pa.BooleanArray, field: str, cause: str) -> None:
    """Raise an error that `skip_invalid_rows` doesn't skip."""
    if pc.any(is_ambiguous).as_py():
        cell = cells[row := is_ambiguous.index(True).as_py()].as_py()
        text = cell.decode(errors="replace") if isinstance(cell, bytes) else cell
        raise InvalidEventError(row, field, f"{text!r:.100} {cause}")


def has_any_byte(cells: pa.Array | pa.ChunkedArray, characters: bytes) -> bool:
    """A fast check before a pattern."""
    arrays = cells.chunks if isinstance(cells, pa.ChunkedArray) else [cells]
    return any(map(b"".join(array.buffers()[2] for array in arrays).__contains__, characters))


def parse_quoted_text(text: str) -> str:
    """Return the content of a match of QUOTED_TEXT, or raise ValueError."""
    if "\\" not in text:  # Only escapes need a parser, which is much slower.
        return text[1:-1]
    for parse_text in (json.loads, ast.literal_eval):
        with contextlib.suppress(ValueError, SyntaxError):
            return parse_text(text)
    raise ValueError(f"{text!r:.100} has an invalid escape")


def convert_cell_number(text: str, id_format: str | None) -> str:
    """Turn `12.0` into `12`, regardless of other cells. Raise InvalidEventError if `text` may be rounded."""
    if id_format == "text":
        return text
    if id_format is None and re.match(_ROUNDED, text):
        raise InvalidEventError(None, None, f"{text!r:.100} {_ROUNDING_CAUSE}")
    if id_format == "number" and re.match(_EXPONENT, text):
        text = f"{decimal.Decimal(text):f}"
    return re.sub(_TEXT_FORMULA, r"\1", re.sub(_FLOAT, r"\1", text))


def parse_list(cell: bytes | None, row: int) -> Any:
    if cell is None:
        return None
    if re.match(_LIST, text := cell.decode(errors="surrogateescape")):
        with contextlib.suppress(ValueError):
            return [part if part[-1].isdigit() else parse_quoted_text(part) for part in re.findall(_ELEMENT, text)]
    elif not any(re.match(pattern, text) for pattern in (_BRACKETED, _PRINTED_TUPLE, _FLOAT, _ROUNDED)):
        return text
    raise InvalidEventError(row, "item_id", f"{text!r:.100} is not a list of JSON or Python; {_LIST_ADVICE}")


def _has_comma_in_first_brackets(cell: bytes) -> bool:
    """True for `[Tent [XL], Stove]`, and false for `[New] Tent, green [XL]`."""
    brackets = re.findall(rb"[\[\]]", cell.partition(b",")[0])
    return all(itertools.accumulate(1 if bracket == b"[" else -1 for bracket in brackets))


class CellIdConverter:
    """Converts one column of one input.

    The first chunk that shows the column's format decides, and a later cell that contradicts it is an error.
    """

    def __init__(self, field: str, id_format: str | None) -> None:
        self._field = field
        self._is_inferred = id_format is None
        self._format = id_format
        self._has_integers = False
        self._has_certain_lists = False

    def parse_lists(self, ids: pa.Array) -> pa.Array | list[Any]:
        """Return Python values if some cells are the text of a list, and otherwise `ids`."""
        if self._is_inferred and ids.null_count < len(ids) and (self._format == "list" or has_any_byte(ids, b"[{(")):
            self._detect_lists(ids)
        return [parse_list(text, row) for row, text in enumerate(ids.to_pylist())] if self._format == "list" else ids

    def reject_lists(self, ids: pa.Array) -> None:
        """Raise if a cell that must be one ID is a list of JSON, Python, NumPy or PostgreSQL."""
        if self._is_inferred and has_any_byte(ids, b"[{("):
            candidates = ids.filter(pc.match_substring_regex(ids, r"(?s)^\[.*,.*\]$")).to_pylist()
            is_list = pc.is_in(ids, pa.array(filter(_has_comma_in_first_brackets, candidates), ids.type))
            is_list = pc.or_(is_list, pc.match_substring_regex(ids, f"{_PYTHON_COLLECTION}|{_BRACED_LIST}"))
            reject_cells(ids, is_list, self._field, f"may be a list; {_LIST_ADVICE}")

    def _detect_lists(self, ids: pa.Array) -> None:
        is_list = pc.match_substring_regex(ids, _LIST)
        self._has_certain_lists |= not matches_all(ids.filter(is_list), _LIST_OR_NAME)
        has_lists = self._has_certain_lists or (matches_all(ids, _BRACKETED) and not matches_all(ids, _GUID))
        if has_lists and self._format in (None, "list"):
            self._format = "list"
        elif self._format == "list":
            is_plain = pc.invert(pc.match_substring_regex(ids, _BRACKETED))
            reject_cells(ids, is_plain, self._field, f"follows cells that were read as lists; {_LIST_ADVICE}")
        else:
            reject_matches(ids, _PYTHON_COLLECTION, self._field, f"may be a list among single IDs; {_LIST_ADVICE}")

    def convert_numbers(self, ids: pa.Array) -> pa.Array:
        """Turn `12.0` into `12` if the column holds floats, as pandas writes integers beside a missing value."""
        if self._format == "list" or ids.null_count == len(ids) or (self._format == "text" and not self._is_inferred):
            return ids
        if self._is_inferred:
            self._detect_floats(ids)
        if self._format == "number":
            has_exponent = pc.match_substring_regex(ids, _EXPONENT).fill_null(False)
            expanded = [convert_cell_number(text, "number") for text in ids.filter(has_exponent).to_pylist()]
            ids = pc.replace_with_mask(ids, has_exponent, pa.array(expanded, pa.string()))
            ids = pc.replace_substring_regex(ids, _FLOAT, r"\1")
        return pc.replace_substring_regex(ids, _TEXT_FORMULA, r"\1") if has_any_byte(ids, b'"') else ids

    def _detect_floats(self, ids: pa.Array) -> None:
        if has_any_byte(ids, b".+"):
            reject_matches(ids, _ROUNDED, self._field, _ROUNDING_CAUSE)
        if self._format == "number":
            is_other = pc.invert(pc.match_substring_regex(ids, _FLOAT))
            reject_cells(ids, is_other, self._field, f"follows cells that were read as floats; {_NUMBER_ADVICE}")
        if self._format:
            return
        if pc.ascii_is_decimal(ids).false_count == 0:
            self._has_integers = True
        elif matches_all(ids, _FLOAT) and not self._has_integers:
            message = f"{self._field} holds floats, so 12.0 is read as the ID 12; set {_OPTION} to text to keep them"
            warnings.warn(message, stacklevel=1)
            self._format = "number"
        else:
            if matches_all(ids, _FLOAT_OR_INTEGER):
                reject_matches(ids, _FLOAT, self._field, f"is a float among integers; {_NUMBER_ADVICE}")
                self._has_integers = True
                return
            if matches_all(ids, _GROUPED_INTEGER):
                cause = f"may have thousands separators; export the IDs without them, or set {_OPTION} to text"
                reject_matches(ids, r"^\d\d?\D", self._field, cause)
            self._format = "text"

"""IDs in delimited text and spreadsheets, where floats and lists look like any other text."""

import ast
import contextlib
import decimal
import json
import re
import warnings
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.errors import InvalidEventError, describe_option

_ZERO_FRACTION = r"(\.0+|,00?)"
_FLOAT = rf"^(-?(?:0|[1-9]\d*)){_ZERO_FRACTION}$"
_FLOAT_OR_INTEGER = rf"^-?(0|[1-9]\d*){_ZERO_FRACTION}?$"
_GROUPED_INTEGER = r"^[1-9]\d?\d?([,.'\pZ]\d{3})*$"
_ROUNDED = r"^-?(\d(([.,]\d+)?[eE]\+|\.\d+[eE])\d\d?|\d{16,}\.0)$"  # Hexadecimal IDs such as 1e5 don't match.
_BRACKETED = r"(?s)^(\[.*\]|\{[^:]*\})$"
_BRACKETED_NAME = r"""^[\[{](\d*|[^,'"]*[^,'"\d ][^,'"]*).$"""  # Such as a title or a GUID.
LITERAL = r"""('([^'\\]|\\.)*'|"([^"\\]|\\.)*"|-?(0|[1-9]\d*))"""
_LIST = rf"^\[({LITERAL}(, ?{LITERAL})*)?\]$"
_OPTION = describe_option("id_format")


def matches_all(ids: pa.Array, pattern: str) -> bool:
    """Nulls match. The first values are checked first, because they usually decide."""
    return all(pc.all(pc.match_substring_regex(part, pattern), min_count=0).as_py() for part in (ids[:16], ids))


def reject_matches(ids: pa.Array, pattern: str, field: str, cause: str) -> None:
    if (is_match := pc.match_substring_regex(ids, pattern)).true_count:
        row = is_match.index(True).as_py()
        raise InvalidEventError(row, field, f"{ids[row].as_py()!r:.100} {cause}")


def parse_list(cell: bytes | None, row: int) -> Any:
    text = cell and cell.decode(errors="surrogateescape")
    if not isinstance(text, str) or not re.match(_BRACKETED, text):
        return text
    if re.match(_LIST, text):
        for parse_text in (json.loads, ast.literal_eval):
            with contextlib.suppress(ValueError, SyntaxError):
                return parse_text(text)
    cause = f"looks like a list, but not of JSON or Python; export one item per row, or set {_OPTION} to text"
    raise InvalidEventError(row, "item_id", f"{text!r:.100} {cause}")


class CellIdConverter:
    """Converts one column of one input. The first chunk that shows the column's format decides for the later ones."""

    def __init__(self, field: str, id_format: str | None) -> None:
        self._field = field
        self._is_inferred = id_format is None
        self._format = id_format

    def parse_lists(self, ids: pa.Array) -> pa.Array | list[Any]:
        """Return Python values if some cells are the text of a list, and otherwise `ids`."""
        if not self._format and (pc.max(ids).as_py() or b"") >= b"[":  # Digits sort before brackets.
            is_list = pc.and_not(pc.match_substring_regex(ids, _LIST), pc.match_substring_regex(ids, _BRACKETED_NAME))
            if pc.any(is_list).as_py() or (matches_all(ids, _BRACKETED) and not matches_all(ids, _BRACKETED_NAME)):
                self._format = "list"
        return [parse_list(text, row) for row, text in enumerate(ids.to_pylist())] if self._format == "list" else ids

    def convert_numbers(self, ids: pa.Array) -> pa.Array:
        """Turn `12.0` into `12` if the column holds floats, as pandas writes integers beside a missing value."""
        if self._format == "list" or pc.ascii_is_decimal(ids).false_count == 0:
            return ids
        if self._is_inferred and any(map(ids.buffers()[2].to_pybytes().__contains__, b".+")):  # Faster than a pattern.
            cause = (
                "is a float in scientific notation or of over 15 digits, so different IDs may have been rounded to it"
            )
            advice = f"export the IDs as text, or set {_OPTION} to number or text if they are exact"
            reject_matches(ids, _ROUNDED, self._field, f"{cause}; {advice}")
        if not self._format:
            if matches_all(ids, _FLOAT):
                message = (
                    f"{self._field} holds floats, so 12.0 is read as the ID 12; set {_OPTION} to text to keep them"
                )
                warnings.warn(message, stacklevel=1)
            elif matches_all(ids, _FLOAT_OR_INTEGER):
                cause = f"is a float among integers; set {_OPTION} to number if 12.0 is the ID 12, or else to text"
                reject_matches(ids, _FLOAT, self._field, cause)
            elif matches_all(ids, _GROUPED_INTEGER):
                cause = f"may have thousands separators; export the IDs without them, or set {_OPTION} to text"
                reject_matches(ids, r"^\d\d?\D", self._field, cause)
            self._format = "number" if matches_all(ids, _FLOAT) else "text"
        if self._format == "text":
            return ids
        has_exponent = pc.match_substring_regex(ids, r"^-?\d(\.\d+)?[eE][+-]?\d\d?$").fill_null(False)
        expanded = [f"{decimal.Decimal(text):f}" for text in ids.filter(has_exponent).to_pylist()]
        ids = pc.replace_with_mask(ids, has_exponent, pa.array(expanded, pa.string()))
        return pc.replace_substring_regex(ids, _FLOAT, r"\1")

"""Attribute values in delimited text and spreadsheets, where numbers, booleans and lists look like any other text."""

import decimal
import re

from coengage.events.id_text import format_value
from coengage.events.readers.cell_ids import QUOTED_TEXT, convert_cell_number, parse_quoted_text

# Matches at least the cells that `parse_cell` changes without a separator.
CONVERTIBLE_CELL = r"^([\[{(<=]|set\(|-?\d+[.,eE]|(?i:true|false)$)"

_NUMBER = r"-?(?:0|[1-9]\d*)(?:\.\d*)?(?:e[-+]\d+)?"
_SQL_NULLS = ("NULL", "null")
_NULLS = (*_SQL_NULLS, "None", "nan", "NaN", "<NA>")
_LITERAL = rf"(?:{QUOTED_TEXT}|{_NUMBER}|True|False|{'|'.join(_NULLS)})"
_CALL = rf"np\.(?:u?int|float|str_)\d*\({_LITERAL}\)|np\.(?:True|False)_|(?:Decimal|UUID)\('[-+.\w]+'\)"
# DuckDB and PostgreSQL quote a value only if it has punctuation. The lookahead excludes other objects' `repr`.
_BARE_TEXT = (
    r"""(?!['"]|<[^\W\d][^,]*(?:>|: )|b['"]|\w+(?:\.\w+)+\(|\w+\(['"]|\.\.\.|[-\d][^,]*\s\.\.\.\s)[^,\[\]{}\r\n]*"""
)
_COMMA_ELEMENT = re.compile(rf"(?s)\s*+({QUOTED_TEXT}|{_CALL}|<NA>|{_BARE_TEXT}+)\s*+(?:,|\Z)")
_PYTHON_ELEMENT = re.compile(rf"(?s){_LITERAL}|{_CALL}|true|false")
_SPACE_ELEMENT = re.compile(rf"(?s)({_LITERAL})(?:\s+|\Z)")
# A list of JSON, Python or NumPy, an array of PostgreSQL or DuckDB, or a tuple. `[NEW] tent [2P]` is one value.
_LIST_CELL = re.compile(
    rf"""(?s)(?!\[[^'"\[\]]*\].)\[.*\]|\{{.*\}}|\((?:(?:{_LITERAL}|{_CALL}),(?: (?:{_LITERAL}|{_CALL}),?)*)?\)"""
)
# PostgreSQL leaves single quotes and None unquoted. The lookahead excludes Python's sets and dicts.
_POSTGRES_ELEMENT = r""""(?:[^"\\]|\\.)*"|[^\s",{}\\]+"""
_POSTGRES_ARRAY = re.compile(
    rf"""(?s)(?!\{{(?:b?'.*'[,:}}]|<\w+>\}}|(?:{_CALL})\}}|[\w.]+\(['"]))"""
    rf"\{{(?:{_POSTGRES_ELEMENT})(?:,(?:{_POSTGRES_ELEMENT}))*\}}"
)
_SMALL_FLOAT = re.compile(r"-?[1-9](\.\d+)?[eE]-\d\d?")


def parse_cell(text: str, separator: str | None, id_format: str | None) -> list[str]:
    """Return the values of one cell, or raise ValueError for a malformed list."""
    if text == "set()":
        return []
    if re.match(r"<\w+Array>\s", text):
        raise ValueError("the cell is the description of a pandas array")
    if not _LIST_CELL.fullmatch(text):
        return [format_cell_value(part, id_format) for part in split_text(text, separator)]
    content = text[1:-1].strip()
    if _POSTGRES_ARRAY.fullmatch(text):
        return [_parse_postgres_element(element, id_format) for element in re.findall(_POSTGRES_ELEMENT, content, re.S)]
    for pattern in (_SPACE_ELEMENT, _COMMA_ELEMENT):
        elements, position = [], 0
        while position < len(content) and (match := pattern.match(content, position)):
            elements.append(match[1].strip())
            position = match.end()
        if position == len(content):
            nulls = _NULLS if all(map(_PYTHON_ELEMENT.fullmatch, elements)) else _SQL_NULLS
            return [_parse_element(element, nulls, id_format) for element in elements]
    raise ValueError("the cell has a nested list, an object or a stray quote")


def split_text(text: str, separator: str | None) -> list[str]:
    return [part.strip() for part in text.split(separator)] if separator and separator in text else [text]


def format_cell_value(text: str, id_format: str | None) -> str:
    """Return the text of the number or boolean that an export spells as `text`, or else `text`."""
    if text in ("True", "TRUE", "False", "FALSE"):
        return text.lower()
    if id_format != "text" and _SMALL_FLOAT.fullmatch(text):
        return format_value(decimal.Decimal(text))
    return convert_cell_number(text, id_format)


def _parse_postgres_element(text: str, id_format: str | None) -> str:
    if text.startswith('"'):
        return parse_quoted_text(text)
    return "" if text in _SQL_NULLS else format_cell_value(text, id_format)


def _parse_element(text: str, nulls: tuple[str, ...], id_format: str | None) -> str:
    if re.fullmatch(_CALL, text):
        name, _, argument = text[:-1].partition("(")
        text = format_value(decimal.Decimal(argument[1:-1])) if name == "Decimal" else argument or name[3:]
    if text.startswith(("'", '"')):
        return parse_quoted_text(text)
    if re.fullmatch(r"-?(0|[1-9]\d*)\.|-?\d\.\d*e(-\d\d|\+0[0-7])", text):  # NumPy prints 9 digits of a float.
        return format_value(decimal.Decimal(text))
    return "" if text in nulls else format_cell_value(text, id_format)

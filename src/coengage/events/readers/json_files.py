"""The reader of JSON objects: one per line, concatenated, indented or in an array."""

import dataclasses
import functools
import json
import re
from collections.abc import Iterator
from typing import Any, NamedTuple, TextIO

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json as arrow_json

from coengage.core.errors import InvalidInputError
from coengage.events.python_values import EXACT_FLOAT_LIMITS
from coengage.events.readers.base import TEXT_BLOCK_SIZE, Chunk, ColumnSelector
from coengage.events.readers.input_file import InputFile
from coengage.events.readers.records import RecordConverter, flatten_record, read_records

_VALUE_START = re.compile(r"[^\s,]")
_VALUE_END = re.compile(r"\n|\}(?=[ \t]*(,?)[ \t]*\{)|[\[\]]")
_BRACE = re.compile(r"\{|\}(?=[\s,]*(\{|\Z)?)")  # The group is the next object's start, or the empty end of the text.
_REVERSED_TOKEN = re.compile(r'[{}]|"(?:[^"]|"\\)*+"')  # A brace or a string, in reversed JSON.
_INDENTATION = re.compile(r"[ \t]+")
_OBJECT_START = re.compile(r'\{\s*"')
_CONTINUATION = re.compile(r"\s*[,\]}]")
_NON_SPACE = re.compile(r"\S")
_MAX_DECODE_FAILURES = 100  # Per malformed line, because each failure reads the line from its start.
_MAX_OPEN_VALUE_SIZE = 1 << 20  # Characters. Without a limit, an input that is no JSON could be read whole.
_DECODER = json.JSONDecoder()
_SUCCESSOR_CAUSE = "JSON is malformed: the object follows an unclosed one, and may be a part of it"


def _find_value_end(block: str, start: int) -> int:
    """Return the end of a malformed line, or of one of concatenated objects. A comma within an array ends none."""
    array_depth = 0
    for match in _VALUE_END.finditer(block, start):
        if match[0] in "[]":
            array_depth += 1 if match[0] == "[" else -1
        elif array_depth <= 0 or not match[1]:
            return match.end()
    return len(block)


def _find_indented_end(block: str, start: int, line_end: int) -> int | None:
    """Return the end of the malformed object at `start` by its indentation, or None if it is not indented."""
    if not re.fullmatch(r"(.*\{|[{:].*\[)[ \t]*\n", block[start:line_end]):  # A colon follows a key outside any object.
        return None
    line = block[block.rfind("\n", 0, start) + 1 : line_end]
    width = len(line) - len(line.lstrip())
    if re.compile(rf"(?:[ \t]*\n)*[ \t]{{0,{width}}}\S").match(block, line_end):
        return None
    if block[start] != "{" and (indentation := _INDENTATION.match(block, line_end)):
        width = max(width, len(indentation[0]) - 1)  # Text before the brace may hide the object's own indentation.
    match = re.compile(rf"\n[ \t]{{0,{width}}}\}}|\n(?=[ \t]{{0,{width}}}\{{)").search(block, line_end)
    return match.end() if match else len(block)


def _may_contain_row(text: str) -> bool:
    """Return whether the malformed object `text` is unclosed, and has an inner object that ends as a row does."""
    depth, lacks_braces = 0, text.count("{") > text.count("}")
    for match in _BRACE.finditer(text, 1):
        if match[0] == "{":
            depth += 1
        elif depth:
            if match[1] == "" or (match[1] and lacks_braces):
                return True
            depth -= 1
    return any(_find_trailing_objects(text))  # Braces in its strings mislead the count.


def _find_trailing_objects(text: str) -> Iterator[int]:
    """Yield the starts of the valid objects that end the malformed `text`, from last to first.

    The search goes backward, because each failed `raw_decode` reads all of `text`.
    """
    depth, end = 0, len(text)
    for match in _REVERSED_TOKEN.finditer(text[:0:-1]):
        depth += (match[0] == "}") - (match[0] == "{")
        if match[0] == "{" and depth <= 0:
            start = len(text) - match.end()
            try:
                if _VALUE_START.search(text, _DECODER.raw_decode(text, start)[1], end):
                    return
            except (ValueError, RecursionError):
                return
            yield start
            depth, end = 0, start


def _find_successors(text: str, error_index: int) -> list[int]:
    """Return the starts of the possible rows that end the malformed `text`.

    In a valid prefix of an object, only those with its first key count. Others are taken for nested objects.
    """
    is_valid_prefix = error_index >= len(text.rstrip())
    opening = text.partition(":")[0] if is_valid_prefix else "{"
    return sorted(start for start in _find_trailing_objects(text) if text.startswith(opening, start))


def _check_single_row(block: str, start: int, end: int) -> None:
    """Raise InvalidInputError if the malformed `block[start:end]` is neither a whole line nor certainly one object."""
    text = block[start:end]
    if not text.startswith("{") or not _may_contain_row(text):
        return
    has_predecessor = block[block.rfind("\n", 0, start) + 1 : start].strip(" \t,")
    if has_predecessor or (end < len(block) and not text.endswith("\n")):
        raise InvalidInputError(
            f"JSON is malformed: the object {text[:80]!r} is not closed, so the objects after it on its line may be "
            "rows or parts of it. Close or remove it, or put each object on its own line"
        )


def _has_ids(record: dict[str, Any], selector: ColumnSelector) -> bool:
    names = [name for flat_record in flatten_record(record, selector.parents) for name in flat_record]
    return all(selector.find_candidates(names, field) for field in selector.fields if field.is_required)


def _find_inner_rows(line: str, selector: ColumnSelector) -> list[int]:
    """Return the starts of the valid objects with all IDs in the malformed `line`, unless a brace closes it."""
    starts, end, failure_count = [], 1, 0
    for match in _OBJECT_START.finditer(line):
        if match.start() >= end and failure_count < _MAX_DECODE_FAILURES:
            try:
                record, end = _DECODER.raw_decode(line, match.start())
            except (ValueError, RecursionError):
                failure_count += 1
            else:
                starts += [match.start()] if _has_ids(record, selector) else []
    return [] if line[end:].rstrip(", \t\n").endswith("}") else starts


class _OpenValue(NamedTuple):
    """Malformed text that ends after a colon or within an array, so that the next object may be nested."""

    start: int
    array_depth: int
    repeat_position: int
    object_count: int = 0  # The valid objects since the last malformed text.


def _update_open_value(
    previous: _OpenValue | None, block: str, start: int, end: int, repeat_position: int
) -> _OpenValue | None:
    """Return the state after `block[start:end]`, which is malformed or a string."""
    text = block[start:end]
    depth = max(0, (previous.array_depth if previous else 0) + text.count("[") - text.count("]"))
    may_lack_bracket = (text[0], text[-1]) == (":", "}") or (
        text.endswith("},\n")
        and (end == len(block) or _measure_indentation(block, end) > _measure_indentation(block, start))
    )
    if not (depth or may_lack_bracket or text.rstrip().endswith((":", "["))):
        return None
    if previous:
        return _OpenValue(previous.start, depth, previous.repeat_position)
    return _OpenValue(start, depth, repeat_position)


def _measure_indentation(block: str, position: int) -> int:
    match = _INDENTATION.match(block, block.rfind("\n", 0, position) + 1)
    return len(match[0]) if match else 0


def _check_not_nested(block: str, parent_start: int, start: int, end: int, first_line: int) -> None:
    """Raise InvalidInputError unless `block[start:end]` and the open value before it have the form of JSON Lines."""
    if (
        block.endswith('":', 0, parent_start + 1)  # Its line starts with a key.
        or "\n" in block[start:end]
        or _CONTINUATION.match(block, end)
        or _measure_indentation(block, start) > _measure_indentation(block, parent_start)
    ):
        parent_line, line = (first_line + block.count("\n", 0, position) for position in (parent_start, start))
        raise InvalidInputError(
            f"line {parent_line}: JSON is malformed at or near this line, so the object on line {line} may be a row or "
            "a part of the malformed object. Correct or remove that, or put each row on one line, without commas"
        )


def scan_values(block: str, is_final: bool, selector: ColumnSelector, first_line: int) -> tuple[dict[int, Any], int]:
    """Return the values by their position, and the position from which the next block must repeat this one.

    A malformed object gives a ValueError as its value. Unlike msgspec, `json` reports positions and accepts NaN.
    """
    values: dict[int, Any] = {}
    position, block_end, open_value = 0, len(block), None
    while match := _VALUE_START.search(block, position):
        start, previous_end = match.start(), position
        try:
            values[start], position = _DECODER.raw_decode(block, start)
        except (ValueError, RecursionError) as error:
            error_position, end = getattr(error, "pos", 0), _find_value_end(block, start)
            indented_end = _find_indented_end(block, start, end)
            # The indentation stays with it. So does a predecessor on the same line, for _check_single_row.
            repeat_position = next(reversed(values)) if values and "\n" not in block[position - 1 : start] else position
            if not is_final and len(block) in (error_position, indented_end):
                block_end = repeat_position
                break
            _check_single_row(block, start, end)
            values[start] = ValueError(f"JSON is malformed: {getattr(error, 'msg', error)}")
            text = block[start : (position := indented_end or end)]
            indexes = _find_successors(text, error_position - start)
            for index in indexes if indented_end else sorted({*indexes, *_find_inner_rows(text, selector)}):
                values[start + index] = ValueError(_SUCCESSOR_CAUSE)
            open_value = (
                None if indented_end else _update_open_value(open_value, block, start, position, repeat_position)
            )
        else:
            if isinstance(values[start], str):  # A missing quote can turn a bracket into part of a string.
                open_value = _update_open_value(open_value, block, start, position, previous_end)
            elif open_value and isinstance(values[start], dict):
                _check_not_nested(block, open_value.start, start, position, first_line)
                open_value = open_value._replace(object_count=open_value.object_count + 1)
                # A comma may be missing after the first element, and the next block may start with one.
                if open_value.object_count > 1 and _NON_SPACE.search(block, position):
                    open_value = None
    if open_value and not is_final and block_end - open_value.start < _MAX_OPEN_VALUE_SIZE:
        block_end = open_value.repeat_position
    while values and next(reversed(values)) >= block_end:
        values.popitem()
    return values, block_end


def locate_value(block: str, selector: ColumnSelector, first_line: int, first_row: int, row: int) -> str:
    position = list(scan_values(block, True, selector, first_line)[0])[row - first_row]
    line = first_line + block.count("\n", 0, position)
    return f"line {line}"


def infer_schema(records: list[Any]) -> pa.Schema | None:
    """Arrow's own inference would turn text that looks like a date into a date, and large integers into floats."""
    try:
        return pa.schema(pa.infer_type(records))
    except (ValueError, TypeError, pa.ArrowException):
        return None


def _may_have_rounded_integers(column: pa.Array | pa.ChunkedArray) -> bool:
    """Arrow parses an integer as a float if the schema says so."""
    values = pc.list_flatten(column) if pa.types.is_list(column.type) else column
    return values.type == pa.float64() and (pc.max(pc.abs(values)).as_py() or 0) >= EXACT_FLOAT_LIMITS[64]


def parse_uniform_block(block: str, schema: pa.Schema, selector: ColumnSelector, first_row: int) -> Chunk | None:
    """Return None unless all objects fit `schema` and have the same event fields."""
    try:
        names, data = selector.match(schema.names), block.encode()
        read_options = arrow_json.ReadOptions(use_threads=False, block_size=len(data) + 1)
        parse_options = arrow_json.ParseOptions(schema, unexpected_field_behavior="error")
        table = arrow_json.read_json(pa.BufferReader(data), read_options, parse_options)
    except (ValueError, pa.ArrowException):
        return None
    columns = {field: selector.get_column(table, name) for field, name in names.items()}
    has_exact_ids = all(
        field in columns and columns[field].type in (pa.string(), pa.int64()) for field in selector.id_fields
    )
    if not has_exact_ids or any(column.null_count or _may_have_rounded_integers(column) for column in columns.values()):
        return None
    return Chunk(columns, np.arange(first_row, first_row + len(table)))


def read_block(text: TextIO, remainder: str) -> str:
    return text.read(max(TEXT_BLOCK_SIZE, len(remainder))) + text.readline()


def decode_block(block: str, selector: ColumnSelector, first_line: int, *, is_final: bool) -> tuple[list[Any], int]:
    """Return the complete values, and their length in `block`."""
    try:
        return msgspec.json.Decoder().decode_lines(block), len(block)
    except (msgspec.DecodeError, ValueError, RecursionError):
        values, end = scan_values(block, is_final, selector, first_line)
        return list(values.values()), end


def iterate_values(file: InputFile, selector: ColumnSelector) -> Iterator[Any]:
    first_line, remainder = 1, ""
    with dataclasses.replace(file).open_text(newline=None) as text:  # The copy has its own progress.
        while block := remainder + (new_text := read_block(text, remainder)):
            values, end = decode_block(block, selector, first_line, is_final=not new_text)
            yield from values
            first_line, remainder = first_line + block.count("\n", 0, end), block[end:]


def read_json_objects(file: InputFile, selector: ColumnSelector) -> Iterator[Chunk]:
    """Arrow is twice as fast and releases the GIL, but needs one type per key. An earlier block supplies the types."""
    converter = RecordConverter(selector, iterate_values(file, selector))
    schema, first_line, remainder = None, 1, ""
    with file.open_text(newline=None) as text:
        while block := remainder + (new_text := read_block(text, remainder)):
            first_row, end = converter.row_count, len(block)
            if schema and (chunk := parse_uniform_block(block, schema, selector, first_row)):
                converter.row_count += len(chunk.rows)
            else:
                records, end = decode_block(block, selector, first_line, is_final=not new_text)
                chunk = converter.create_chunk(records)
                schema = infer_schema(records) if len(new_text) >= TEXT_BLOCK_SIZE and not selector.parents else None
            chunk.locate_row = functools.partial(locate_value, block[:end], selector, first_line, first_row)
            yield chunk
            first_line, remainder = first_line + block.count("\n", 0, end), block[end:]


def read_json_array(file: InputFile, selector: ColumnSelector) -> Iterator[Chunk]:
    with file.open_text(newline=None) as text:
        try:
            return read_records(json.load(text), selector)
        except (ValueError, RecursionError) as error:
            raise InvalidInputError(f"JSON is malformed: {error}") from error

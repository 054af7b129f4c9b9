"""Readers of JSON Lines and JSON arrays."""

import itertools
import string
from collections.abc import Iterator

import msgspec
import pyarrow as pa
import pyarrow.json as arrow_json

from coengage.core.errors import InvalidEventError
from coengage.events.read_options import ReadOptions
from coengage.events.readers.base import COLUMN_OPTIONS, TEXT_BLOCK_BYTES, FileReader, match_columns, normalize_name
from coengage.events.readers.memory import RecordReader, convert_records


def decode_json_lines(block: str) -> list[object]:
    records: list[object] = []
    try:
        records.extend(map(msgspec.json.Decoder().decode, filter(str.strip, block.split("\n"))))
    except (ValueError, RecursionError) as error:
        raise InvalidEventError(len(records), "", str(error)) from error
    return records


def parse_uniform_json_lines(block: str, schema: pa.Schema, columns: dict[str, str]) -> pa.Table | None:
    """Parse with Arrow, unless the block has a value or an event field that doesn't fit `schema`."""
    try:
        data = block.encode()
        if absent_fields := COLUMN_OPTIONS.keys() - columns.keys():
            letters = data.translate(None, f"{string.punctuation} ".encode()).lower()
            if any(normalize_name(field).encode() in letters for field in absent_fields):
                return None
        parse_options = arrow_json.ParseOptions(
            pa.schema({columns[field.name]: field.type for field in schema}), unexpected_field_behavior="ignore"
        )
        read_options = arrow_json.ReadOptions(use_threads=False, block_size=len(data) + 1)
        table = arrow_json.read_json(pa.BufferReader(data), read_options, parse_options)
    except (pa.ArrowInvalid, UnicodeError):
        return None
    if len(table) != data.count(b"\n", 0, -1) + 1:  # Arrow also accepts several objects on one line.
        return None
    return table.select(list(columns.values())).rename_columns(list(columns))


class JsonLinesReader(FileReader):
    """Arrow is twice as fast and releases the GIL, but needs one type per key. The previous block supplies them."""

    def read_chunks(self, options: ReadOptions) -> Iterator[pa.Table]:
        names: set[str] = set()
        table = None
        with self._file.open() as stream, self._file.decode(stream) as text:
            while block := text.read(TEXT_BLOCK_BYTES) + text.readline():
                self._file.position = stream.tell()
                if table is not None:
                    table = parse_uniform_json_lines(block, table.schema, match_columns(list(names), options))
                if table is None and (records := decode_json_lines(block)):
                    table = convert_records(records, names, options)
                if table is not None:
                    yield table

    def locate_row(self, row_index: int) -> str:
        with self._file.open_text() as text:
            line_numbers = (number for number, line in enumerate(text, 1) if not line.isspace())
            return f"line {next(itertools.islice(line_numbers, row_index, None))}"


class JsonArrayReader(FileReader):
    def read_chunks(self, options: ReadOptions) -> Iterator[pa.Table]:
        with self._file.open_text() as text:
            return RecordReader(msgspec.json.decode(text.read())).read_chunks(options)

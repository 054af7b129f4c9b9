"""The reader of CSV, TSV and similar text."""

import codecs
import functools
import itertools
import re
from collections.abc import Iterator
from typing import TextIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as arrow_csv

from coengage.core.errors import InvalidInputError, describe_option
from coengage.events.id_text import normalize_name
from coengage.events.read_options import ItemReadOptions
from coengage.events.readers.base import TEXT_BLOCK_SIZE, Chunk, ColumnSelector
from coengage.events.readers.cell_ids import has_any_byte
from coengage.events.readers.header import (
    DECORATION,
    MAX_TITLE_LINES,
    ROW_COUNT_PATTERN,
    SEPARATORS,
    SUBSTITUTE_SEPARATOR,
    create_header,
    find_header,
    list_field_indexes,
    split_line,
    warn_about_skipped_lines,
)
from coengage.events.readers.input_file import InputFile
from coengage.events.readers.quoting import MALFORMED_CELL, Dialect, encode_text

MAX_RECORD_SIZE = 1 << 26  # A quote that is open for more characters counts as unclosed.
NULL_MARKERS = arrow_csv.ConvertOptions().null_values  # Several spellings of NA, NULL and NaN.
NULL_MARKERS += [r"\N", r"\\N", "None", "Null", "(null)", "[NULL]", "<null>", "undefined", "<NA>", "NaT"]
NULL_MARKERS += ["#REF!", "#VALUE!"]
_UNICODE_SPACE = r"(?:\xc2\xa0|\xe2\x80[\x80-\x8a\xaf]|\xe3\x80\x80)"  # As UTF-8 bytes.
_SECOND_HEADER_CAUSE = "a second header has other columns; pass the files without concatenating them"
_QUOTING_OPTION = describe_option("quoting")
_LITERAL_ADVICE = f"set {_QUOTING_OPTION} to none if quotes are ordinary characters"


def count_lines(text: str) -> int:
    return text.count("\n") + (text.count("\r") - text.count("\r\n") if "\r" in text else 0)


def list_spellings(name: str) -> list[str]:
    """Return `name` with the usual separators between its words, and after a byte order mark or `# `."""
    words = re.split(r"[\W_]+|(?<=[a-z])(?=[A-Z])|(?i:(?<=[a-z])(?=id$))", name)
    return [
        mark + text for mark in ("", "\ufeff", "# ") for text in (name, *(gap.join(words) for gap in ("", *"_ -.")))
    ]


def read_delimited_file(file: InputFile, selector: ColumnSelector) -> Iterator[Chunk]:
    with file.open_text(newline="") as text:
        yield from DelimitedReader(text, selector, selector.options.separator, selector.options.quoting).read_chunks()


class DelimitedReader:
    """Arrow parses one block at a time. With its streaming reader, Python sometimes aborted at exit."""

    def __init__(self, text: TextIO, selector: ColumnSelector, separator: str | None, quoting: str | None) -> None:
        self._text, self._selector, self._quoting = text, selector, quoting
        options, separators = selector.options, [separator] if separator else SEPARATORS
        self._first_lines = list(itertools.islice(text, MAX_TITLE_LINES))
        if options.columns:
            self._header = create_header(self._first_lines, separators, selector, list(options.columns))
        else:
            self._header = find_header(self._first_lines, separators, selector)
        _, separator, names, columns = self._header
        self._delimiter = separator if len(separator.encode()) == 1 else SUBSTITUTE_SEPARATOR
        self._dialect = Dialect(self._delimiter, quoting or "double")
        # The fields that the file itself has, without those of Hive partitions.
        self._cell_names = {field: name for field, name in columns.items() if name in names}
        self._arrow_names = [name if name in columns.values() else "" for name in names]
        markers = set(NULL_MARKERS) - selector.kept_markers if options.null_markers is None else options.null_markers
        self._convert_options = arrow_csv.ConvertOptions(
            column_types=dict.fromkeys(self._cell_names.values(), pa.string()),
            include_columns=list(set(self._cell_names.values())),
            check_utf8=False,
            null_values=[form.format(marker) for marker in markers if marker for form in ("{}", " {}", "{} ", " {} ")],
            strings_can_be_null=True,
            quoted_strings_can_be_null=False,
        )

    def read_chunks(self) -> Iterator[Chunk]:
        first_line, first_row = self._header.line_count + 1, 0
        remainder = "".join(self._first_lines[self._header.line_count :])
        while block := remainder + (new_text := self._text.read(TEXT_BLOCK_SIZE)) + self._text.readline():
            block = block.replace(self._header.separator, self._delimiter)
            if self._selector.options.columns and "\ufeff" in block:  # Each of concatenated files may have one.
                block = re.sub("(?m)^\ufeff", "", block)
            is_final = len(new_text) < TEXT_BLOCK_SIZE or len(remainder) > MAX_RECORD_SIZE
            if not self._quoting and "\\" in block:
                self._detect_backslash_quoting(encode_text(block), is_final)
            data, end = self._dialect.convert_block(block, is_final=is_final)
            block, remainder = block[:end], block[end:]
            if block:
                chunk, row_count = self._parse_block(block, data, first_row)
                chunk.locate_row = functools.partial(self._locate_row, block, first_line, first_row)
                line_count = count_lines(block) if '"' in block or "\\" in block else row_count
                if not self._quoting and line_count + (block[-1] not in "\r\n") > row_count:
                    self._reject_literal_quotes(block, chunk)
                if not self._quoting and "\\" in block:
                    self._reject_possible_escapes(chunk)
                if b"\0" in data:
                    self._mark_unclosed_quotes(chunk)
                if "# " in block and not self._selector.options.id_format:
                    self._mark_comments(block, chunk)
                if not self._selector.options.columns and self._selector.options.id_format != "text":
                    self._reject_moved_columns(block, data, chunk)
                yield self._drop_non_events(block, chunk)
                first_line, first_row = first_line + line_count, first_row + row_count

    def _detect_backslash_quoting(self, data: bytes, is_final: bool) -> None:
        dialect = Dialect(self._delimiter, "backslash")
        is_standard = self._dialect.is_well_formed(data, is_final=is_final)
        if not is_standard and dialect.is_well_formed(data, is_final=is_final):
            self._dialect, self._quoting = dialect, dialect.quoting

    def _parse_block(self, block: str, data: bytes, first_row: int) -> tuple[Chunk, int]:
        """Return the block's rows, and their count including malformed ones."""
        ragged_rows = []

        def skip_row(row: arrow_csv.InvalidRow) -> str:
            ragged_rows.append(row)
            return "skip"

        def parse_rows(content: bytes, handler: object) -> pa.Table:
            if content.startswith(codecs.BOM_UTF8):  # Arrow removes one, but here it belongs to a value.
                content = codecs.BOM_UTF8 + content
            return arrow_csv.read_csv(
                pa.BufferReader(content),
                arrow_csv.ReadOptions(use_threads=False, block_size=len(content) + 1, column_names=self._arrow_names),
                arrow_csv.ParseOptions(
                    delimiter=self._delimiter,
                    newlines_in_values=True,
                    ignore_empty_lines=False,
                    invalid_row_handler=handler,
                ),
                self._convert_options,
            )

        try:
            table = parse_rows(data, None)
        except pa.ArrowInvalid:
            # PyArrow can't pass a row with invalid UTF-8 to a handler, so a valid copy identifies the ragged rows.
            parse_rows(data.decode(errors="replace").encode(), skip_row)
            records = [
                record[0]
                for record in Dialect(self._delimiter, "double").split_records(data.decode(errors="surrogateescape"))
            ]
            for row in ragged_rows:
                records[row.number - 1] = "\r\n"
            table = parse_rows(encode_text("".join(records)), None)
        columns = {
            field: self._trim_cells(self._selector.get_column(table, name), field, block)
            for field, name in self._header.columns.items()
        }
        advice = f"check its separators and quotes, or set {_QUOTING_OPTION}"
        malformed_rows = {
            first_row + row.number - 1: f"expected {row.expected_columns} columns, got {row.actual_columns}; {advice}"
            for row in ragged_rows
            if not DECORATION.fullmatch(row.text)
        }
        rows = np.arange(first_row, first_row + len(table))
        return Chunk(columns, rows, malformed_rows=malformed_rows, has_untyped_cells=True), len(table)

    def _trim_unquoted_cells(self, cells: pa.Array, field: str, block: str) -> pa.Array:
        """Keep the whitespace inside quotes, unless the cell has nothing else."""
        trimmed = pc.ascii_trim_whitespace(cells)
        is_kept = pc.and_(pc.not_equal(cells, trimmed), pc.not_equal(trimmed, "")).fill_null(False)
        if not pc.any(is_kept).as_py():
            return trimmed
        column_index = self._header.names.index(self._cell_names[field])
        records = self._dialect.split_records(block)
        is_quoted = pa.array([self._dialect.is_cell_quoted(record[0], column_index) for record in records])
        return pc.if_else(pc.and_(is_kept, is_quoted), cells, trimmed)

    def _trim_cells(self, cells: pa.Array, field: str, block: str) -> pa.Array:
        """Return binary values, whose encoding is yet to be validated."""
        if self._delimiter != self._header.separator:
            cells = pc.replace_substring(cells, self._delimiter, self._header.separator)
        options = self._selector.options
        is_text_id = field in self._selector.id_fields and options.id_format == "text"
        if is_text_id and field in self._cell_names and '"' in block:
            return self._trim_unquoted_cells(cells, field, block).cast(pa.binary())
        cells = pc.ascii_trim_whitespace(cells).cast(pa.binary())
        if is_text_id or not has_any_byte(cells, b"\xc2\xe2\xe3"):  # See _UNICODE_SPACE.
            return cells
        trimmed = pc.replace_substring_regex(cells, rf"(?s)^{_UNICODE_SPACE}(?:\s|{_UNICODE_SPACE})*(.*)", r"\1")
        trimmed = pc.replace_substring_regex(trimmed, rf"(?:\s|{_UNICODE_SPACE})+$", "")
        # A hide reads only IDs. It would miss an item that was stored with these spaces.
        reads_only_ids = isinstance(options, ItemReadOptions) and options.attributes == []
        is_padded = pc.and_(pc.not_equal(cells, trimmed), pc.not_equal(trimmed, b""))
        if reads_only_ids and (padded_ids := cells.filter(is_padded)):
            raise InvalidInputError(
                f"the ID {padded_ids[0].as_py().decode(errors='replace')!r:.100} has Unicode spaces around it; "
                f"remove them, or set {describe_option('id_format')} to text if the stored ID has them"
            )
        return trimmed

    def _drop_non_events(self, block: str, chunk: Chunk) -> Chunk:
        """Drop empty rows, and the repeated headers of concatenated files. Other empty cells become null."""
        is_empty = {field: pc.equal(pc.binary_length(chunk.columns[field]), 0) for field in self._cell_names}
        is_dropped = functools.reduce(pc.and_, is_empty.values()).fill_null(False).to_numpy(zero_copy_only=False)
        is_dropped[self._find_repeated_headers(block, chunk)] = True
        if len(self._header.names) == 1:  # With more columns, such a line is ragged.
            is_count = pc.match_substring_regex(chunk.columns[next(iter(is_empty))], f"^{ROW_COUNT_PATTERN}$")
            is_dropped[pc.indices_nonzero(is_count).to_numpy()] = True
        if is_dropped.any():
            records = self._dialect.split_records(block)
            indexes = [index for index in np.flatnonzero(is_dropped) if chunk.rows[index] not in chunk.malformed_rows]
            warn_about_skipped_lines([records[index][0] for index in indexes])
        for field, mask in is_empty.items():
            if pc.any(mask).as_py():
                chunk.columns[field] = pc.if_else(mask, None, chunk.columns[field])
        return chunk.take(np.flatnonzero(~is_dropped)) if is_dropped.any() else chunk

    def _is_item_header(self, record: str, id_cell: bytes, normalized_names: set[str]) -> bool:
        """An ID such as `Country` names the column `country` only if another cell of `record` is a name too."""
        text = id_cell.decode(errors="replace").removeprefix("\ufeff")
        id_names = {normalize_name(self._header.columns[field]) for field in self._selector.id_fields}
        name_count = len(normalized_names.intersection(map(normalize_name, record.split(self._delimiter))))
        return text in self._header.names or normalize_name(text) in id_names or name_count > 1

    def _find_repeated_headers(self, block: str, chunk: Chunk) -> list[int]:
        def normalize_cell(field: str, index: int) -> str:
            return normalize_name((chunk.columns[field][index].as_py() or b"").decode(errors="replace"))

        id_fields = [field for field in self._selector.id_fields if field in self._cell_names]
        if not id_fields:
            return []
        # Numbers are names only if the caller said so, and then equal cells are IDs.
        names = {name for name in map(normalize_name, self._header.names) if name and not name.isdigit()}
        spellings = pa.array(
            {encode_text(text).lower() for name in self._header.names for text in list_spellings(name)}
        )
        id_cells = pc.ascii_trim_whitespace(chunk.columns[id_fields[0]].cast(pa.string(), safe=False))
        lowercase_cells = pc.ascii_lower(id_cells).cast(pa.binary())
        candidates = pc.indices_nonzero(pc.is_in(lowercase_cells, spellings)).to_pylist()
        indexes = [
            index
            for index in candidates
            if len({normalize_cell(field, index) for field in id_fields} & names) == len(id_fields)
        ]
        if indexes and len(id_fields) == 1:
            records = self._dialect.split_records(block)
            indexes = [
                index
                for index in indexes
                if self._is_item_header(records[index][0], chunk.columns[id_fields[0]][index].as_py(), names)
            ]
        for index in indexes:
            if any(normalize_cell(field, index) != normalize_name(name) for field, name in self._cell_names.items()):
                raise InvalidInputError(f"{chunk.locate_row(chunk.rows[index])}: {_SECOND_HEADER_CAUSE}")
        return indexes

    def _reject_moved_columns(self, block: str, data: bytes, chunk: Chunk) -> None:
        """Raise if a row has the names of all ID columns in any cells, and as a header would give other fields."""
        id_names = [
            normalize_name(name) for field, name in self._cell_names.items() if field in self._selector.id_fields
        ]
        if not id_names or not all(name[1:].endswith("id") for name in id_names):  # `user` or `id` may be a value.
            return
        pattern = "(?i)" + r"[\W_]?".join(id_names[-1]) + rf'[ "]*([\x{ord(self._delimiter):02x}\r\n]|$)'
        if not pc.match_substring_regex(pa.scalar(data), pattern).as_py():
            return
        expected_indexes = list_field_indexes(self._header.names, self._selector)
        for row, record in zip(chunk.rows, self._dialect.split_records(block), strict=True):
            if re.search(pattern, record[0]):
                names = split_line(re.sub("[\r\n]", "", record[0]), self._delimiter)
                is_header = set(map(normalize_name, names)).issuperset(id_names)
                if is_header and list_field_indexes(names, self._selector) != expected_indexes:
                    advice = f"set {describe_option('id_format')} to text if it is a row"
                    raise InvalidInputError(f"{chunk.locate_row(row)}: {_SECOND_HEADER_CAUSE}, or {advice}")

    def _reject_literal_quotes(self, block: str, chunk: Chunk) -> None:
        """Raise if a quoted value spans lines that are also complete rows by themselves."""

        def count_cells(text: str) -> list[int]:
            return [line.count(self._delimiter) + 1 for line in re.findall("[^\r\n]+", text)]

        expected = len(self._header.names)
        # Quotes are not literal if they enclose neighboring cells, or protect a separator.
        if f'"{self._delimiter}"' in block or (self._delimiter != "\t" and max(count_cells(block)) > expected):
            return
        for row, record in zip(chunk.rows, self._dialect.split_records(block), strict=True):
            if len(counts := count_cells(record[0])) > 1 and set(counts) == {expected}:
                cause = f"a quoted value spans {len(counts)} lines that look like rows"
                raise InvalidInputError(f"{chunk.locate_row(row)}: {cause}; {_LITERAL_ADVICE}, or else to double")

    def _reject_possible_escapes(self, chunk: Chunk) -> None:
        """Raise if every backslash of a used column is a valid escape, of a database's TSV or of Spark's quoted CSV."""
        is_tsv = self._delimiter == "\t"
        pattern = r"^([^\\]|\\[\\'tnr])*$" if is_tsv else r"^([^\\]|\\\\)*$"
        advice = "escaped for ClickHouse, PostgreSQL and MySQL" if is_tsv else "backslash for Spark"
        for field in self._cell_names:
            cells = chunk.columns[field]
            is_suspect = pc.and_(pc.match_substring(cells, "\\"), is_tsv or pc.match_substring(cells, self._delimiter))
            if pc.all(pc.match_substring_regex(cells.filter(is_suspect), pattern)).as_py():
                location = chunk.locate_row(chunk.rows[is_suspect.index(True).as_py()])
                raise InvalidInputError(
                    f"{location}, field {field}: a backslash may be an escape; "
                    f"set {_QUOTING_OPTION} to {advice}, or to double to keep backslashes"
                )

    def _mark_unclosed_quotes(self, chunk: Chunk) -> None:
        for field in self._cell_names:
            rows = chunk.rows[pc.indices_nonzero(pc.equal(chunk.columns[field], MALFORMED_CELL.encode())).to_numpy()]
            cause = f"a quote in {field} is not closed at the value's end; {_LITERAL_ADVICE}"
            chunk.malformed_rows = {**chunk.malformed_rows, **dict.fromkeys(rows.tolist(), cause)}

    def _mark_comments(self, block: str, chunk: Chunk) -> None:
        id_names = [self._cell_names.get(field) for field in self._selector.id_fields]
        if self._header.names[0] in id_names and re.search(r"(?<![^\r\n])# ", block):
            records = zip(chunk.rows.tolist(), self._dialect.split_records(block), strict=True)
            cause = (
                f"the line may be a comment; remove it, or set {describe_option('id_format')} to text if it is a row"
            )
            header_rows = set(chunk.rows[self._find_repeated_headers(block, chunk)].tolist())
            rows = [row for row, record in records if record[0].startswith("# ") and row not in header_rows]
            chunk.malformed_rows = {**chunk.malformed_rows, **dict.fromkeys(rows, cause)}

    def _locate_row(self, block: str, first_line: int, first_row: int, row: int) -> str:
        record = self._dialect.split_records(block)[row - first_row]
        return f"line {first_line + count_lines(block[: record.start()])}"

"""The reader of CSV, TSV and similar text."""

import csv
import itertools
import re
import string
import warnings
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as arrow_csv

from coengage.core.errors import InvalidEventError, InvalidInputError
from coengage.events.read_options import ReadOptions
from coengage.events.readers.base import (
    ID_FIELDS,
    TEXT_BLOCK_BYTES,
    FileReader,
    find_columns,
    match_columns,
)
from coengage.events.readers.paths import SAMPLE_BYTES

DELIMITERS = ",\t;| "
MAX_TITLE_LINES = 50


def check_encoding(table: pa.Table) -> None:
    for field, column in zip(table.column_names, table.columns, strict=True):
        try:
            column.validate(full=True)
        except pa.ArrowInvalid as error:
            for index, value in enumerate(column.cast(pa.binary()).to_pylist()):
                if value and value.decode(errors="ignore").encode() != value:
                    cause = f"{value!r:.100} is not UTF-8; save the file as UTF-8"
                    raise InvalidEventError(index, field, cause) from error
            raise


class DelimitedReader(FileReader):
    """Arrow parses the rows. It counts no lines, so the `csv` module reads the file again to locate an error."""

    def read_chunks(self, options: ReadOptions) -> Iterator[pa.Table]:
        self._read_header(options)
        columns = match_columns(self._names, options)
        self._column_indexes = {field: self._names.index(name) for field, name in columns.items()}
        are_quotes_checked = False
        try:
            with self._file.open() as stream:
                for batch in self._parse_rows(stream):
                    self._file.position = stream.tell()
                    # Arrow accepts an unclosed quote in the last column, which would hide all later rows.
                    if not are_quotes_checked and b"\n" in batch.columns[-1].buffers()[2].to_pybytes():
                        are_quotes_checked = all(self._scan_line_numbers(strict=True))
                    yield self._decode_batch(batch)
        except pa.ArrowInvalid:
            if max(self._scan_line_numbers(), default=0):  # Arrow also fails on a header without a line break.
                raise

    def locate_row(self, row_index: int) -> str:
        return f"line {next(itertools.islice(self._scan_line_numbers(), row_index, None))}"

    def _read_header(self, options: ReadOptions) -> None:
        """Choose the first line and delimiter that give both ID columns, or else the most columns."""
        with self._file.open_text() as text:
            lines = re.split(r"\r\n|\r|\n", text.read(SAMPLE_BYTES))[:MAX_TITLE_LINES]
        best_score = (-1, 0)
        for (line_index, line), delimiter in itertools.product(enumerate(lines), DELIMITERS):
            names = [name.strip() for name in next(csv.reader([line], delimiter=delimiter))]
            id_column_count = sum(bool(find_columns(names, field, options)) for field in ID_FIELDS)
            score = (id_column_count, 0 if delimiter == " " else sum(map(bool, names)))
            if score > best_score:
                best_score = score
                self._header_line_count, self._delimiter, self._names = line_index + 1, delimiter, names
            if id_column_count == len(ID_FIELDS):
                return

    def _is_blank(self, line: str) -> bool:
        return not line.strip(self._delimiter + ' \t\r\n"')

    def _parse_rows(self, stream: pa.NativeFile) -> Iterator[pa.RecordBatch]:
        included_names = [str(index) for index in sorted({*self._column_indexes.values(), len(self._names) - 1})]
        read_options = arrow_csv.ReadOptions(
            use_threads=False,
            block_size=TEXT_BLOCK_BYTES,
            skip_rows=self._header_line_count - 1,
            skip_rows_after_names=1,
            column_names=[str(index) for index in range(len(self._names))],
            encoding=self._file.encoding.removesuffix("-sig"),
        )
        parse_options = arrow_csv.ParseOptions(
            delimiter=self._delimiter,
            newlines_in_values=True,
            invalid_row_handler=lambda row: "skip" if self._is_blank(row.text) else "error",
        )
        convert_options = arrow_csv.ConvertOptions(
            column_types=dict.fromkeys(included_names, pa.binary()), include_columns=included_names
        )
        return arrow_csv.open_csv(self._file.decompress(stream), read_options, parse_options, convert_options)

    def _decode_batch(self, batch: pa.RecordBatch) -> pa.Table:
        """Trim the cells, turn empty ones into nulls, and drop the rows that have nothing else."""
        arrays = {}
        for field, index in self._column_indexes.items():
            cells = pc.ascii_trim_whitespace(batch[str(index)].view(pa.string()))
            if self._names[index].startswith('"'):  # A quote after `, ` is literal text to the parser.
                cells = pc.ascii_trim(cells, '"')
            is_empty = pc.equal(cells, "")
            arrays[field] = pc.if_else(is_empty, None, cells) if is_empty.true_count else cells
        table = pa.table(arrays)
        if table["user_id"].null_count:
            table = table.filter(pc.coalesce(*table.columns).is_valid())
        check_encoding(table)
        self._reject_repeated_header(table)
        for field in ID_FIELDS:
            if pc.all(pc.match_substring_regex(table[field][:16], r"^\d+\.0$")).as_py():
                message = f'{self._file.path}: {field} looks like floats, but IDs are text: "7.0" differs from "7"'
                warnings.warn(message, stacklevel=1)
        return table

    def _reject_repeated_header(self, table: pa.Table) -> None:
        matches = (pc.equal(table[field], self._names[self._column_indexes[field]]) for field in ID_FIELDS)
        if (index := pc.and_(*matches).index(True).as_py()) >= 0:
            raise InvalidEventError(index, "", "the header is repeated; pass the files without concatenating them")

    def _scan_line_numbers(self, *, strict: bool = False) -> Iterator[int]:
        """Yield the first line of each row that `read_chunks` yields. Raise at a malformed row."""
        with self._file.open_text() as text:
            lines = itertools.islice(text, self._header_line_count, None)
            rows = csv.reader(lines, delimiter=self._delimiter, strict=strict)
            line_number = self._header_line_count + 1
            try:
                for row in rows:
                    if len(row) == len(self._names):
                        if any(row[index].strip(string.whitespace) for index in self._column_indexes.values()):
                            yield line_number
                    elif not self._is_blank("".join(row)):
                        raise csv.Error(f"expected {len(self._names)} columns, got {len(row)}: {row!s:.100}")
                    line_number = self._header_line_count + rows.line_num + 1
            except csv.Error as error:
                raise InvalidInputError(f"line {line_number}: {error}; check its separators and quotes") from error

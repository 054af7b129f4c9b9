"""The reader of .xlsx, .xls and .ods workbooks. A sheet is converted to CSV, so that the rules of CSV apply to it."""

import csv
import io
import string
from collections.abc import Iterator
from typing import Any

from python_calamine import CalamineError, CalamineWorkbook

from coengage.core.errors import InvalidInputError
from coengage.events.readers.base import Chunk, ColumnSelector
from coengage.events.readers.delimited import DelimitedReader
from coengage.events.readers.header import MAX_TITLE_LINES, count_id_columns
from coengage.events.readers.input_file import InputFile, choose_table

MAX_EXACT_NUMBER = 10**15  # Spreadsheets keep 15 digits.
_ODS_MEDIA_TYPE = b"application/vnd.oasis.opendocument"


def format_cell(value: object) -> str:
    if isinstance(value, float) and value.is_integer():
        return str(int(value)) if abs(value) < MAX_EXACT_NUMBER else f"{value:.15E}"
    return str(value).strip(string.whitespace)  # Otherwise trimming would depend on the quotes of csv.writer.


def read_cells(workbook: CalamineWorkbook, name: str, has_merges: bool) -> list[list[Any]]:
    """A merged cell gives its value to each of its rows."""
    sheet = workbook.get_sheet_by_name(name, load_merged_cells=has_merges)
    rows = sheet.to_python(skip_empty_area=False)
    for (first_row, column), (last_row, _) in (has_merges and sheet.merged_cell_ranges) or ():
        for row in rows[first_row + 1 : last_row + 1]:
            row[column : column + 1] = rows[first_row][column : column + 1]
    return rows


def read_spreadsheet(file: InputFile, selector: ColumnSelector) -> Iterator[Chunk]:
    try:
        with file.open() as stream, CalamineWorkbook.from_filelike(io.BytesIO(stream.read())) as workbook:
            has_merges = _ODS_MEDIA_TYPE not in file.sample  # calamine can't list the merged cells of .ods files.
            sheets = {name: read_cells(workbook, name, has_merges) for name in workbook.sheet_names}
    except CalamineError as error:
        raise InvalidInputError(f"cannot read the workbook: {error}") from error
    scores = {
        name: max((count_id_columns(row, selector) for row in rows[:MAX_TITLE_LINES]), default=-1)
        for name, rows in sheets.items()
    }
    candidates = [name for name in sheets if scores[name] == max(scores.values())]
    rows = sheets[choose_table(list(sheets), candidates, None if file.member else selector.options.table)]
    text = io.StringIO(newline="")
    csv.writer(text).writerows(map(format_cell, row) for row in rows)
    text.seek(0)
    return DelimitedReader(text, selector, ",", "double").read_chunks()

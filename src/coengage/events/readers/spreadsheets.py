"""The reader of .xlsx, .xls and .ods workbooks. A sheet is converted to CSV, so that the rules of CSV apply to it."""

import csv
import io
from collections.abc import Iterator

from python_calamine import CalamineError, CalamineWorkbook

from coengage.core.errors import InvalidInputError
from coengage.events.readers.base import Chunk, ColumnSelector
from coengage.events.readers.delimited import DelimitedReader
from coengage.events.readers.header import MAX_TITLE_LINES, count_id_columns
from coengage.events.readers.input_file import InputFile, choose_table

MAX_EXACT_NUMBER = 10**15  # Spreadsheets keep 15 digits.


def format_cell(value: object) -> str:
    if isinstance(value, float) and value.is_integer():
        return str(int(value)) if abs(value) < MAX_EXACT_NUMBER else f"{value:.15E}"
    return str(value)


def read_spreadsheet(file: InputFile, selector: ColumnSelector) -> Iterator[Chunk]:
    try:
        with file.open() as stream, CalamineWorkbook.from_filelike(io.BytesIO(stream.read())) as workbook:
            sheets = {
                name: workbook.get_sheet_by_name(name).to_python(skip_empty_area=False) for name in workbook.sheet_names
            }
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

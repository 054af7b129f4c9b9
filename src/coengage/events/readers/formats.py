"""The choice of a file's reader."""

import re
import warnings
import zipfile
from collections.abc import Callable, Iterator
from typing import Any

from coengage.core.errors import InvalidInputError
from coengage.events.readers.base import Chunk, ColumnSelector
from coengage.events.readers.columnar import read_parquet, read_table_part
from coengage.events.readers.delimited import read_delimited_file
from coengage.events.readers.input_file import SAMPLE_BYTES, ZIP_SIGNATURE, InputFile, StoredInput, choose_table
from coengage.events.readers.json_files import read_json_array, read_json_objects
from coengage.events.readers.spreadsheets import read_spreadsheet

Reader = Callable[[Any, ColumnSelector], Iterator[Chunk]]

_XLS_SIGNATURE = b"\xd0\xcf\x11\xe0"
_WORKBOOK_MEMBERS = {"[Content_Types].xml", "content.xml"}
_AUXILIARY_MEMBER = re.compile(r"(?i)(^|/)([_.]|readme|license|$)")


def choose_reader(file: StoredInput, table_name: str | None) -> Reader:
    """Choose the format by content, because exports are often misnamed. Also choose the member of a ZIP archive."""
    if not isinstance(file, InputFile):
        return read_table_part
    if file.sample.startswith(ZIP_SIGNATURE) and not file.member:
        with file.open(is_seekable=True) as stream:
            if not zipfile.is_zipfile(stream):
                raise InvalidInputError("the ZIP archive or workbook is truncated")
            names = zipfile.ZipFile(stream).namelist()
        if _WORKBOOK_MEMBERS.isdisjoint(names):
            file.member = choose_table(
                names, [name for name in names if not _AUXILIARY_MEMBER.search(name)], table_name
            )
            del file.sample
    if file.sample.startswith((ZIP_SIGNATURE, _XLS_SIGNATURE)):
        return read_spreadsheet
    if file.sample.startswith(b"PAR1"):
        return read_parquet
    text = file.sample.decode(file.encoding, "replace").lstrip()
    if not text and len(file.sample) < SAMPLE_BYTES:
        warnings.warn(f"{file.path} is empty", stacklevel=1)
        return read_json_objects
    if "\0" in text[:16] or text.startswith(("Obj\x01", "ORC\n")) or re.match(rb"ustar *\0", file.sample[257:]):
        raise InvalidInputError("unsupported binary format; expected Parquet, CSV, TSV, JSON or a spreadsheet")
    if re.match(r"\[\s*[{\]]", text):
        return read_json_array
    if re.match(r"\[?\{'", text):
        raise InvalidInputError("the file has Python dicts, with single quotes; write it with json.dumps")
    is_json = re.match(r'\{\s*["}]', text) or file.path.lower().endswith(("json", "jsonl"))
    return read_json_objects if is_json else read_delimited_file


def list_format_options(file: InputFile, table_name: str | None) -> list[str]:
    """Return the options that apply to the file's format, of those that only some formats have."""
    cell_options = ["columns", "null_markers", "id_format"]
    options: dict[Reader, list[str]] = {
        read_delimited_file: [*cell_options, "separator", "quoting"],
        read_spreadsheet: [*cell_options, "table"],
    }
    names = options.get(choose_reader(file, table_name), [])
    return names + ["table"] * bool(file.member) + ["id_format"] * bool(file.parse_partitions())

"""The choice of a file's reader."""

import re
import warnings

from coengage.core.errors import InvalidInputError
from coengage.events.readers.base import Reader
from coengage.events.readers.delimited import DelimitedReader
from coengage.events.readers.json_files import JsonArrayReader, JsonLinesReader
from coengage.events.readers.memory import RecordReader
from coengage.events.readers.parquet import ParquetReader
from coengage.events.readers.paths import InputFile


def create_file_reader(file: InputFile) -> Reader:
    """Choose the format by content, because exports are often misnamed."""
    if file.sample.startswith(b"PAR1"):
        return ParquetReader(file)
    text = file.sample.decode(file.encoding, "replace").lstrip()
    if not text:
        warnings.warn(f"{file.path} is empty", stacklevel=1)
        return RecordReader([])
    if "\0" in text[:16]:
        raise InvalidInputError("unsupported binary format; expected Parquet, CSV, TSV or JSON Lines")
    if re.match(r"\[\s*[{\]]", text):
        return JsonArrayReader(file)
    is_json = text.startswith("{") or file.path.endswith(("json", "jsonl"))
    return JsonLinesReader(file) if is_json else DelimitedReader(file)

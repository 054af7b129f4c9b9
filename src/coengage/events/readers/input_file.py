"""Access to the content of a file that may be compressed."""

import bz2
import contextlib
import io
import json
import lzma
import re
import zipfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, TextIO
from urllib.parse import unquote

import pyarrow as pa
from pyarrow import fs

from coengage.core.errors import InvalidInputError, describe_option
from coengage.events.readers.compressed_streams import StreamSequenceReader

SAMPLE_BYTES = 1 << 12
ZIP_SIGNATURE = b"PK\x03\x04"
_XZ_SIGNATURE = b"\xfd7zXZ"
_CODEC_SIGNATURES = {
    "gzip": rb"\x1f\x8b",
    "bz2": rb"BZh\d(1AY|\x17)",
    "zstd": rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2aM\x18",  # A data frame, or a skippable one.
    "lz4": rb"\x04\x22M\x18",
}
_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"


def choose_table(names: Sequence[str], candidates: Sequence[str], requested_name: str | None) -> str:
    """Return the requested sheet or archive member, or else the only candidate."""
    matches = candidates if requested_name is None else [name for name in names if name == requested_name]
    if len(matches) != 1:
        raise InvalidInputError(f"expected one table; set {describe_option('table')} to one of {list(names)!s:.500}")
    return matches[0]


@dataclass
class InputFile:
    filesystem: fs.FileSystem
    path: str
    size: int
    working_directory: str = ""  # The prefix of `path` that the caller didn't write.
    member: str | None = None  # The file to read, if this is a ZIP archive.
    position: int = 0  # Bytes read so far, for progress reports.
    _text_source: pa.NativeFile | None = None

    @contextlib.contextmanager
    def open(self, *, is_seekable: bool = False) -> Iterator[Any]:
        """Open the decompressed content. The signature tells the compression, because exports are often misnamed."""
        with self.filesystem.open_input_file(self.path) as source:
            signature = source.read(8)
            source.seek(0)
            codec = next((name for name, pattern in _CODEC_SIGNATURES.items() if re.match(pattern, signature)), None)
            self._text_source = None if is_seekable else source
            if self.member:
                stream: Any = zipfile.ZipFile(source).open(self.member)  # noqa: SIM115
            elif codec == "bz2" or signature.startswith(_XZ_SIGNATURE):  # Arrow fails on an empty bzip2 stream.
                decompressor_type = bz2.BZ2Decompressor if codec else lzma.LZMADecompressor
                buffered_source = pa.input_stream(source, None, buffer_size=1 << 22)
                stream = io.BufferedReader(StreamSequenceReader(buffered_source, decompressor_type))
            elif codec or not is_seekable:
                stream = pa.input_stream(source, codec, buffer_size=1 << 22)  # The buffer keeps reads from S3 large.
            else:
                stream = source
            yield pa.BufferReader(stream.read()) if is_seekable and stream is not source else stream

    @contextlib.contextmanager
    def open_text(self, newline: str | None) -> Iterator[TextIO]:
        """Invalid bytes become surrogates, so that they are an error only in the columns that are used."""
        with self.open() as stream:
            yield io.TextIOWrapper(stream, self.encoding, "surrogateescape", newline)

    def update_position(self) -> None:
        if self._text_source and not self._text_source.closed:
            self.position = self._text_source.tell()

    @cached_property
    def sample(self) -> bytes:
        with self.open() as stream:
            return stream.read(SAMPLE_BYTES)

    @property
    def encoding(self) -> str:
        return json.detect_encoding(self.sample)

    def parse_partitions(self, has_working_directory: bool = True) -> dict[str, str | None]:
        """The columns that Hive partitioning moved into the path, as in `event_type=like/part-0.csv`."""
        path = self.path if has_working_directory else self.path.removeprefix(self.working_directory)
        pairs = re.findall(r"([^/=]+)=([^/]*)/", path)
        return {unquote(key): None if value in (_HIVE_NULL, "") else unquote(value) for key, value in pairs}

"""The inputs that a path expands to: files, which may be compressed, and parts of tables."""

import bz2
import contextlib
import hashlib
import io
import json
import lzma
import re
import zipfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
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
_HADOOP_EXTENSIONS = (".lz4", ".snappy", ".deflate", ".lzo")
_HADOOP_SIGNATURES = (b"\0", b"x\x9c", b"\x89LZO")  # The size of a block, and the headers of zlib and lzop.
_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"


def choose_table(names: Sequence[str], candidates: Sequence[str], requested_name: str | None) -> str:
    """Return the requested sheet or archive member, or else the only candidate."""
    matches = candidates if requested_name is None else [name for name in names if name == requested_name]
    if len(matches) != 1:
        raise InvalidInputError(f"expected one table; set {describe_option('table')} to one of {list(names)!s:.500}")
    return matches[0]


@dataclass
class StoredInput:
    path: str
    size: int
    revision: str  # Changes if the rows at `path` do: a modification time, or the deletions that apply.
    position: int = field(default=0, init=False)  # Bytes read so far, for progress reports.

    def get_fingerprint(self) -> bytes:
        return hashlib.sha256(repr((self.path, self.size, self.revision)).encode()).digest()

    def get_data_paths(self) -> Sequence[str]:
        """Return the files that hold the rows."""
        return [self.path]

    def update_position(self) -> None:
        """Set `position`, if the reader doesn't."""

    def parse_partitions(self, has_working_directory: bool = True) -> dict[str, str | None]:
        raise NotImplementedError


@dataclass
class TablePart(StoredInput):
    """Some of the current rows of a Delta Lake or Iceberg table."""

    schema: pa.Schema
    partition_names: Sequence[str]
    read_columns: Callable[[list[str]], Iterable[pa.RecordBatch]]
    data_paths: Sequence[str] | None = None  # Only of a whole table, whose `path` is its directory.

    def get_data_paths(self) -> Sequence[str]:
        return [self.path] if self.data_paths is None else self.data_paths

    def parse_partitions(self, has_working_directory: bool = True) -> dict[str, str | None]:
        """The values are in the rows, not in the path."""
        return dict.fromkeys(self.partition_names)


@dataclass
class InputFile(StoredInput):
    filesystem: fs.FileSystem
    working_directory: str = ""  # The prefix of `path` that the caller didn't write.
    member: str | None = None  # The file to read, if this is a ZIP archive.
    _text_source: pa.NativeFile | None = None
    _content: pa.Buffer | None = None

    def download_content(self) -> None:
        """Keep the whole file in memory. A reader sends an object store a dozen requests, even for a small file."""
        with self.filesystem.open_input_file(self.path) as source:
            self._content = source.read_buffer()

    @contextlib.contextmanager
    def open(self, *, is_seekable: bool = False) -> Iterator[Any]:
        """Open the decompressed content. The signature tells the compression, because exports are often misnamed."""
        content = self._content
        with self.filesystem.open_input_file(self.path) if content is None else pa.BufferReader(content) as source:
            signature = source.read(8)
            source.seek(0)
            codec = next((name for name, pattern in _CODEC_SIGNATURES.items() if re.match(pattern, signature)), None)
            if self.path.endswith(_HADOOP_EXTENSIONS) and signature.startswith(_HADOOP_SIGNATURES):
                cause = f"Hadoop's {self.path.rpartition('.')[2]} compression is not supported"
                raise InvalidInputError(f"{cause}; write the file with gzip, bzip2 or Zstandard, or as Parquet")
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

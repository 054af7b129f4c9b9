"""Expansion of paths, directories, glob patterns and S3 URLs to files."""

import glob
import io
import json
import os
import re
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path, PurePosixPath
from urllib.parse import quote

import pyarrow as pa
from fsspec.implementations.arrow import ArrowFSWrapper
from pyarrow import fs

from coengage.core.errors import InvalidInputError

COMPRESSIONS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
EVENT_FILE_SUFFIXES = (".parquet", ".csv", ".tsv", ".jsonl", ".ndjson", ".json")
SAMPLE_BYTES = 1 << 16


@dataclass
class InputFile:
    filesystem: fs.FileSystem
    path: str
    size: int
    position: int = 0  # Bytes read so far, for progress reports.

    def open(self) -> pa.NativeFile:
        return self.filesystem.open_input_file(self.path)

    def decompress(self, stream: pa.NativeFile) -> pa.NativeFile:
        compression = COMPRESSIONS.get(PurePosixPath(self.path).suffix.lower())
        # The buffer keeps reads from S3 large.
        return pa.input_stream(stream, compression, buffer_size=1 << 22)

    def decode(self, stream: pa.NativeFile) -> io.TextIOWrapper:
        """Invalid bytes become surrogates, so that the parser reports them with their line."""
        return io.TextIOWrapper(self.decompress(stream), self.encoding, "surrogateescape")

    def open_text(self) -> io.TextIOWrapper:
        return self.decode(self.open())

    @cached_property
    def sample(self) -> bytes:
        with self.decompress(self.open()) as stream:
            return stream.read(SAMPLE_BYTES)

    @property
    def encoding(self) -> str:
        """UTF-8, UTF-16 or UTF-32, with or without a byte order mark."""
        return json.detect_encoding(self.sample)


def is_event_file(relative_path: PurePosixPath) -> bool:
    """Skip documents, and the metadata that Spark and Hive write, such as `_SUCCESS` and `_temporary/`."""
    name = PurePosixPath(relative_path.name.lower())
    suffix = (name.with_suffix("") if name.suffix in COMPRESSIONS else name).suffix
    return suffix in EVENT_FILE_SUFFIXES and not any(part.startswith(("_", ".")) for part in relative_path.parts)


def list_directory(filesystem: fs.FileSystem, directory: str) -> list[fs.FileInfo]:
    entries = filesystem.get_file_info(fs.FileSelector(directory, recursive=True))
    return [
        entry for entry in entries if entry.is_file and is_event_file(PurePosixPath(entry.path).relative_to(directory))
    ]


def list_files(location: str | os.PathLike[str]) -> list[InputFile]:
    location = os.fspath(location)
    if location.startswith("s3://"):
        filesystem, path = fs.FileSystem.from_uri(quote(location, safe=":/?&=@%"))
    elif not location or re.match(r"\w+://", location):
        raise InvalidInputError("expected a local path or an s3:// URL")
    else:
        filesystem, path = fs.LocalFileSystem(), str(Path(location).expanduser().absolute())
    matches = [filesystem.get_file_info(path)]
    if matches[0].type == fs.FileType.NotFound:
        matches = filesystem.get_file_info(ArrowFSWrapper(filesystem).glob(path)) if glob.has_magic(path) else []
        matches = [match for match in matches if not match.base_name.startswith(("_", "."))]
    if not matches:
        raise InvalidInputError("no such file or directory")
    entries = [match for match in matches if match.is_file]
    for match in matches:
        if match.type == fs.FileType.Directory:
            entries += list_directory(filesystem, match.path)
    if not entries:
        raise InvalidInputError(f"expected a regular file, or a directory of {', '.join(EVENT_FILE_SUFFIXES)} files")
    sizes = {entry.path: entry.size for entry in entries}
    return [InputFile(filesystem, path, size) for path, size in sorted(sizes.items())]

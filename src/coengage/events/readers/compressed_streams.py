"""Decompression of concatenated bzip2 or xz streams."""

import bz2
import io
import lzma
from collections.abc import Callable
from typing import Any

import pyarrow as pa

_READ_SIZE = 1 << 16


class StreamSequenceReader(io.RawIOBase):
    """Raises on damage in any stream. BZ2File and LZMAFile silently end at a later stream with a damaged start."""

    def __init__(
        self, source: pa.NativeFile, create_decompressor: Callable[[], bz2.BZ2Decompressor | lzma.LZMADecompressor]
    ) -> None:
        self._source = source
        self._create_decompressor = create_decompressor
        self._decompressor = create_decompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        content = b""
        while len(buffer) and not content:
            data = b""
            if self._decompressor.eof:
                data = self._decompressor.unused_data
                while not (data := data.lstrip(b"\0")):  # Null bytes may pad a stream.
                    if not (data := self._source.read(_READ_SIZE)):
                        return 0
                self._decompressor = self._create_decompressor()
            elif self._decompressor.needs_input and not (data := self._source.read(_READ_SIZE)):
                raise EOFError("the compressed file is truncated")
            content = self._decompressor.decompress(data, len(buffer))
        buffer[: len(content)] = content
        return len(content)

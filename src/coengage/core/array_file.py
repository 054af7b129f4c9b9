"""The container of every binary file: named NumPy arrays that are read without copying.

Layout: magic, format version, header length, a JSON header, then each array at a multiple of 64 bytes.
"""

import math
import struct
from collections.abc import Mapping
from pathlib import Path
from typing import Any, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.errors import CorruptFileError
from coengage.core.rows import Buffer

Arrays: TypeAlias = Mapping[str, NDArray[Any]]

FORMAT_VERSION = 1
_MAGIC = b"COENGAGE"
_PREFIX = struct.Struct("<8sII")
_ALIGNMENT = 64
_HEADER_DECODER = msgspec.json.Decoder(dict[str, tuple[str, tuple[int, ...]]])  # name -> (dtype, shape)


def encode_arrays(arrays: Arrays) -> list[Buffer]:
    """Return the chunks of a file that holds `arrays`. The chunks share memory with `arrays`."""
    header = msgspec.json.encode({name: (array.dtype.str, array.shape) for name, array in arrays.items()})
    chunks: list[Buffer] = [_PREFIX.pack(_MAGIC, FORMAT_VERSION, len(header)) + header]
    for array in arrays.values():
        padding = bytes(-len(chunks[-1]) % _ALIGNMENT)
        chunks += [padding, array.ravel().view(np.uint8).data]
    return chunks


def decode_arrays(buffer: Buffer) -> dict[str, NDArray[Any]]:
    """Return views of the arrays in `buffer`."""
    try:
        magic, format_version, header_size = _PREFIX.unpack_from(buffer)
        if (magic, format_version) != (_MAGIC, FORMAT_VERSION):
            raise CorruptFileError(f"unsupported array file: magic={magic!r}, format_version={format_version}")
        offset = _PREFIX.size + header_size
        arrays = {}
        for name, (dtype, shape) in _HEADER_DECODER.decode(buffer[_PREFIX.size : offset]).items():
            offset += -offset % _ALIGNMENT
            arrays[name] = np.frombuffer(buffer, dtype, math.prod(shape), offset).reshape(shape)
            offset += arrays[name].nbytes
    except (struct.error, msgspec.DecodeError, TypeError, ValueError) as error:
        raise CorruptFileError(f"malformed array file of size={len(buffer)}: {error}") from error
    return arrays


def map_file(path: Path) -> memoryview:
    if path.stat().st_size == 0:
        raise CorruptFileError(f"array file {path} is empty")
    with pa.memory_map(str(path)) as file:  # Unlike the mmap module, this keeps no file descriptor open.
        return memoryview(file.read_buffer()).cast("B").toreadonly()


def map_arrays(path: Path) -> dict[str, NDArray[Any]]:
    """Return read-only, memory-mapped views of the arrays in the file at `path`."""
    return decode_arrays(map_file(path))

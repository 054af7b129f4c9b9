"""The wire form of a frame. See journal/decisions/live/changed-words.md.

A section's values and the differences of its rows are split into byte planes, most of which are nearly constant.
"""

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Bytes, UInt8, UInt32, get_size
from coengage.live.counter_parts import CounterPart
from coengage.live.frames import COUNTER_PARTS, Frame, Section

_CODEC = "lz4_raw"  # zstd saves a tenth more of the bytes, in twice the time.
# A frame whose sections have compressed `values` and `rows`, and the original sizes of those.
_DECODER = msgspec.msgpack.Decoder(tuple[Frame, list[tuple[int, int]]])


@compile_entry
def split_planes(cells: Array[UInt32], column_count: int, planes: Bytes) -> None:
    count = len(cells) // column_count
    for column in range(column_count):
        column_planes = planes[4 * count * column :]
        for row in range(count):
            for byte in range(4):
                column_planes[byte * count + row] = cells[row * column_count + column] >> 8 * byte


@compile_entry
def join_planes(planes: Bytes, column_count: int, cells: Array[UInt32]) -> None:
    count = len(cells) // column_count
    for column in range(column_count):
        column_planes = planes[4 * count * column :]
        for row in range(count):
            low, high = column_planes[row:], column_planes[2 * count + row :]
            cells[row * column_count + column] = low[0] | low[count] << 8 | high[0] << 16 | high[count] << 24


def _count_columns(section: Section) -> int:
    return get_size(CounterPart if section.table == COUNTER_PARTS else int) // get_size(UInt32)


def _compress_planes(data: memoryview, column_count: int) -> memoryview:
    planes = np.empty(data.nbytes, np.uint8)
    split_planes(Array(UInt32, np.frombuffer(data, np.uint32)), column_count, Array(UInt8, planes))
    return memoryview(pa.compress(planes, _CODEC))


def _decompress_planes(data: memoryview, column_count: int, size: int) -> NDArray[np.uint32]:
    planes, cells = memoryview(pa.decompress(data, size, _CODEC)), np.empty(size // get_size(UInt32), np.uint32)
    join_planes(Array(UInt8, planes), column_count, Array(UInt32, cells))
    return cells


def encode_frame(frame: Frame) -> bytes:
    sections = []
    for section in frame.sections:
        steps = np.diff(np.frombuffer(section.rows, np.uint32), prepend=np.uint32(0))
        values, rows = _compress_planes(section.values, _count_columns(section)), _compress_planes(steps.data, 1)
        sections.append(msgspec.structs.replace(section, values=values, rows=rows))
    sizes = [(section.values.nbytes, section.rows.nbytes) for section in frame.sections]
    return msgspec.msgpack.encode((msgspec.structs.replace(frame, sections=sections), sizes))


def decode_frame(message: bytes) -> Frame:
    frame, sizes = _DECODER.decode(message)
    for section, (value_size, row_size) in zip(frame.sections, sizes, strict=True):
        section.values = _decompress_planes(section.values, _count_columns(section), value_size).data
        section.rows = _decompress_planes(section.rows, 1, row_size).cumsum(dtype=np.uint32).data
    return frame

"""Reads the end of etcd's write-ahead log, which etcd reports only after it has started to vote.

A log file is a sequence of frames: a 64-bit length word, a Protocol Buffers record, and padding.
"""

import contextlib
import mmap
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

_LENGTH_WORD = struct.Struct("<Q")
_RECORD_TYPE, _RECORD_DATA = 1, 3
_ENTRY_RECORD, _ENTRY_TERM, _ENTRY_INDEX = 2, 2, 3
_SNAPSHOT_RECORD, _SNAPSHOT_TERM, _SNAPSHOT_INDEX = 5, 2, 1


class LogPosition(NamedTuple):
    """Ordered as Raft orders logs in an election."""

    term: int = 0
    entry_index: int = 0


def read_log_position(etcd_directory: Path) -> LogPosition:
    """Return the position of the last readable entry or snapshot, or (0, 0) if there is none."""
    position = LogPosition()
    for path in sorted(etcd_directory.glob("member/wal/*.wal"), reverse=True):
        for frame in _read_frames_backward(path):
            with contextlib.suppress(LookupError, TypeError):  # A power loss can tear the last frames.
                record = _decode_fields(frame)
                if record[_RECORD_TYPE] == _SNAPSHOT_RECORD:
                    snapshot = _decode_fields(record[_RECORD_DATA])
                    position = max(position, LogPosition(snapshot[_SNAPSHOT_TERM], snapshot[_SNAPSHOT_INDEX]))
                elif record[_RECORD_TYPE] == _ENTRY_RECORD:
                    entry = _decode_fields(record[_RECORD_DATA])
                    return max(position, LogPosition(entry[_ENTRY_TERM], entry[_ENTRY_INDEX]))
    return position


def _read_frames_backward(path: Path) -> Iterator[bytes]:
    with (
        contextlib.suppress(OSError, ValueError),  # The file is unreadable or empty.
        path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content,
    ):
        frames, start = [], _LENGTH_WORD.size
        while start <= len(content) and (word := _LENGTH_WORD.unpack_from(content, start - _LENGTH_WORD.size)[0]):
            end, padding = start + word % (1 << 56), word >> 56 & 7
            if end > len(content):
                break
            frames.append(slice(start, end))
            start = end + padding + _LENGTH_WORD.size
        yield from (content[frame] for frame in reversed(frames))


def _decode_fields(message: bytes) -> dict[int, Any]:
    """Return the integer and length-delimited fields of `message`, by field number."""
    fields: dict[int, Any] = {}
    offset = 0
    while offset < len(message):
        tag, offset = _decode_varint(message, offset)
        value, offset = _decode_varint(message, offset)
        if tag & 7 == 2:
            fields[tag >> 3], offset = message[offset : offset + value], offset + value
        else:
            fields[tag >> 3] = value
    return fields


def _decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for byte_index, byte in enumerate(message[offset : offset + 10]):
        value |= (byte & 0x7F) << 7 * byte_index
        if byte < 0x80:
            return value, offset + byte_index + 1
    raise IndexError(f"unterminated integer at {offset=}")

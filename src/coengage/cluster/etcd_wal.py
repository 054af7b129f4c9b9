"""Reads the end of etcd's write-ahead log, which etcd reports only after it has started to vote, and copies the log.

A log file is a sequence of frames: a 64-bit length word, a Protocol Buffers record, and padding.
"""

import contextlib
import mmap
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import google_crc32c

_LENGTH_WORD = struct.Struct("<Q")
_MAX_RECORD_BYTES = 16 << 20
_SNAPSHOT_FILE_CHECKSUM, _SNAPSHOT_FILE_DATA = 1, 2
_RECORD_TYPE, _RECORD_CHECKSUM, _RECORD_DATA = 1, 2, 3
_METADATA_RECORD, _METADATA_CLUSTER_ID = 1, 2
_STATE_RECORD, _STATE_TERM, _STATE_COMMIT_INDEX = 3, 1, 3
_CHECKSUM_RECORD = 4  # Starts a file. A record's checksum covers the data of all records up to it.
_ENTRY_RECORD, _SNAPSHOT_RECORD = 2, 5
_POSITION_FIELDS = {_ENTRY_RECORD: (2, 3), _SNAPSHOT_RECORD: (2, 1)}  # The field numbers of the term and the index.


class LogPosition(NamedTuple):
    """Ordered as Raft orders logs in an election."""

    term: int = 0
    entry_index: int = 0


@dataclass
class LogCursor:
    """The end of the records that were read from one log file."""

    offset: int = 0
    checksum: int = 0
    position: LogPosition = field(default_factory=LogPosition)
    snapshot: LogPosition = field(default_factory=LogPosition)

    def read_intact_records(self, file: BinaryIO) -> Iterator[tuple[bytes, int, bytes]]:
        """Yield the frame, type and data of each record from `offset` up to the first that is torn or corrupt."""
        file.seek(self.offset)
        with contextlib.suppress(LookupError, TypeError, struct.error):
            while word := _LENGTH_WORD.unpack(header := file.read(_LENGTH_WORD.size))[0]:
                size, padding = _split_length_word(word)
                body = file.read(min(size + padding, _MAX_RECORD_BYTES))
                record = _decode_fields(body[:size])
                record_type, data = record[_RECORD_TYPE], record.get(_RECORD_DATA, b"")
                checksum = record[_RECORD_CHECKSUM] if record_type == _CHECKSUM_RECORD else self.checksum
                if len(body) < size + padding or google_crc32c.extend(checksum, data) != record[_RECORD_CHECKSUM]:
                    return
                position = _decode_position(record_type, data)
                self.offset, self.checksum = file.tell(), record[_RECORD_CHECKSUM]
                self.position = max(self.position, position)
                self.snapshot = position if record_type == _SNAPSHOT_RECORD else self.snapshot
                yield header + body, record_type, data


def is_snapshot_intact(content: bytes) -> bool:
    with contextlib.suppress(LookupError, TypeError):
        fields = _decode_fields(content)
        return google_crc32c.value(fields[_SNAPSHOT_FILE_DATA]) == fields[_SNAPSHOT_FILE_CHECKSUM]
    return False


def read_log_position(etcd_directory: Path) -> LogPosition:
    """Return the position of the last readable entry or snapshot, or (0, 0) if there is none."""
    position = LogPosition()
    for path in sorted(etcd_directory.glob("member/wal/*.wal"), reverse=True):
        for frame in _read_frames_backward(path):
            with contextlib.suppress(LookupError, TypeError):  # A power loss can tear the last frames.
                record = _decode_fields(frame)
                position = max(position, _decode_position(record[_RECORD_TYPE], record[_RECORD_DATA]))
                if record[_RECORD_TYPE] == _ENTRY_RECORD:
                    return position
    return position


def read_commit_index(etcd_directory: Path) -> int:
    """Return the last recorded commit index. etcd does not sync it, so later entries may be committed too."""
    for path in sorted(etcd_directory.glob("member/wal/*.wal"), reverse=True):
        for frame in _read_frames_backward(path):
            with contextlib.suppress(LookupError, TypeError):
                if (record := _decode_fields(frame))[_RECORD_TYPE] == _STATE_RECORD:
                    return _decode_fields(record[_RECORD_DATA])[_STATE_COMMIT_INDEX]
    return 0


def write_isolated_log(etcd_directory: Path, output_directory: Path) -> None:
    """Copy the log with all entries committed, and with another cluster ID, which the other members reject."""
    paths = sorted(etcd_directory.glob("member/wal/*.wal"))
    for directory in ("member", "member/wal"):
        (output_directory / directory).mkdir(0o700)
    checksum = 0
    with (output_directory / "member/wal" / paths[0].name).open("wb") as file:
        for record_type, data in _isolate_records(_read_intact_records(paths)):
            checksum = google_crc32c.extend(checksum, data)
            frame = _encode_fields({_RECORD_TYPE: record_type, _RECORD_CHECKSUM: checksum, _RECORD_DATA: data})
            padding = -len(frame) % 8
            file.write(_LENGTH_WORD.pack(len(frame) | (padding and 0x80 | padding) << 56) + frame + bytes(padding))


def _isolate_records(records: Iterator[tuple[int, bytes]]) -> Iterator[tuple[int, bytes]]:
    position = LogPosition()
    for record_type, data in records:
        if record_type == _METADATA_RECORD:
            yield record_type, _encode_fields(_decode_fields(data) | {_METADATA_CLUSTER_ID: 1})
        else:
            position = max(position, _decode_position(record_type, data))
            yield record_type, data
    yield _STATE_RECORD, _encode_fields({_STATE_TERM: position.term, _STATE_COMMIT_INDEX: position.entry_index})


def _read_intact_records(paths: list[Path]) -> Iterator[tuple[int, bytes]]:
    for path in paths:
        with path.open("rb") as file:
            for _, record_type, data in LogCursor().read_intact_records(file):
                if record_type != _CHECKSUM_RECORD:
                    yield record_type, data


def _split_length_word(word: int) -> tuple[int, int]:
    """Return the sizes of a frame's record and padding."""
    return word % (1 << 56), word >> 56 & 7


def _decode_position(record_type: int, data: bytes) -> LogPosition:
    if record_type not in _POSITION_FIELDS:
        return LogPosition()
    fields = _decode_fields(data)
    return LogPosition(*(fields[number] for number in _POSITION_FIELDS[record_type]))


def _read_frames_backward(path: Path) -> Iterator[bytes]:
    with (
        contextlib.suppress(OSError, ValueError),  # The file is unreadable or empty.
        path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content,
    ):
        frames, start = [], _LENGTH_WORD.size
        while start <= len(content) and (word := _LENGTH_WORD.unpack_from(content, start - _LENGTH_WORD.size)[0]):
            size, padding = _split_length_word(word)
            if (end := start + size) > len(content):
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


def _encode_fields(fields: dict[int, Any]) -> bytes:
    return b"".join(
        _encode_varint(number << 3) + _encode_varint(value)
        if isinstance(value, int)
        else _encode_varint(number << 3 | 2) + _encode_varint(len(value)) + value
        for number, value in fields.items()
    )


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def _decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for byte_index, byte in enumerate(message[offset : offset + 10]):
        value |= (byte & 0x7F) << 7 * byte_index
        if byte < 0x80:
            return value, offset + byte_index + 1
    raise IndexError(f"unterminated integer at {offset=}")

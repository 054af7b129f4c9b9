"""Reads etcd's write-ahead log. etcd reports the log's end only after it has started to vote.

A log file is a sequence of frames: a 64-bit length word, a Protocol Buffers record, and padding.
"""

import contextlib
import errno
import mmap
import os
import struct
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import google_crc32c

# These errors say nothing about the content of a disk.
RESOURCE_ERRORS = errno.ENOSPC, errno.EDQUOT, errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EAGAIN, errno.EADDRINUSE

_LENGTH_WORD = struct.Struct("<Q")
_MAX_RECORD_BYTES = 16 << 20
_SNAPSHOT_FILE_CHECKSUM, _SNAPSHOT_FILE_DATA = 1, 2
_RECORD_TYPE, _RECORD_CHECKSUM, _RECORD_DATA = 1, 2, 3
_METADATA_RECORD, _METADATA_MEMBER_ID = 1, 1
_CHECKSUM_RECORD = 4  # Starts a file. A record's checksum covers the data of all records up to it.
_ENTRY_RECORD, _SNAPSHOT_RECORD = 2, 5
_POSITION_FIELDS = {_ENTRY_RECORD: (2, 3), _SNAPSHOT_RECORD: (2, 1)}  # The field numbers of the term and the index.
_ENTRY_TYPE, _ENTRY_DATA, _MEMBER_CHANGE_ENTRY = 1, 4, 1
_CHANGE_TYPE, _CHANGE_MEMBER_ID, _REMOVAL_CHANGE = 2, 3, 1
_STATE_RECORD, _STATE_COMMIT_INDEX = 3, 3  # etcd starts with the term, vote and commit index of the last such record.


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
    snapshot_index: int = 0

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
                self.position = max(self.position, _decode_position(record_type, data))
                if record_type == _SNAPSHOT_RECORD:
                    self.snapshot_index = _decode_position(record_type, data).entry_index
                self.offset, self.checksum = file.tell(), record[_RECORD_CHECKSUM]
                yield header + body, record_type, data


def list_log_files(etcd_directory: Path, member_name: str = "member") -> list[Path]:
    return sorted(etcd_directory.glob(f"{member_name}/wal/*.wal"))


@contextlib.contextmanager
def _ignore_unreadable_file() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno in RESOURCE_ERRORS:
            raise


def get_first_index(log_path: Path) -> int:
    return int(log_path.stem.partition("-")[2], 16)


def is_snapshot_intact(path: Path) -> bool:
    with contextlib.suppress(LookupError, TypeError):
        fields = _decode_fields(path.read_bytes())
        return bool(google_crc32c.value(fields[_SNAPSHOT_FILE_DATA]) == fields[_SNAPSHOT_FILE_CHECKSUM])
    return False


def read_member_id(etcd_directory: Path) -> int | None:
    """Return the ID of the member that wrote the log."""
    with (
        _ignore_unreadable_file(),
        contextlib.suppress(LookupError),
        list_log_files(etcd_directory)[-1].open("rb") as file,
    ):
        for _, record_type, data in LogCursor().read_intact_records(file):
            if record_type == _METADATA_RECORD:
                return int(_decode_fields(data)[_METADATA_MEMBER_ID])
    return None


def read_log_position(etcd_directory: Path, member_name: str = "member") -> LogPosition:
    """Return the position of the last readable entry or snapshot, or (0, 0) if there is none."""
    position = LogPosition()
    for record_type, data in _read_records_backward(list_log_files(etcd_directory, member_name)):
        with contextlib.suppress(LookupError, TypeError):
            position = max(position, _decode_position(record_type, data))
            if record_type == _ENTRY_RECORD:
                return position
    return position


class OwnRemoval(NamedTuple):
    """The entry that removes the log's own member, and the end of that log."""

    entry_index: int
    state: dict[int, int]  # The fields of the last state record.
    cursor: LogCursor


def read_own_removal(etcd_directory: Path) -> OwnRemoval | None:
    member_id, cursor, removal_index = read_member_id(etcd_directory), LogCursor(), 0
    state: dict[int, int] = {}
    for path in list_log_files(etcd_directory):
        with path.open("rb") as file:
            for _, record_type, data in (cursor := LogCursor()).read_intact_records(file):
                if record_type == _STATE_RECORD:
                    state = _decode_fields(data)
                elif record_type == _ENTRY_RECORD:
                    entry_index = _decode_position(record_type, data).entry_index
                    if not 0 < removal_index < entry_index:  # The first removal counts, unless a leader replaced it.
                        removal_index = entry_index if _is_removal(_decode_fields(data), member_id) else 0
    return OwnRemoval(removal_index, state, cursor) if removal_index else None


def postpone_removal(etcd_directory: Path, removal: OwnRemoval) -> bool:
    """Lower a stopped member's commit index to just below `removal`, at which etcd exits. Return whether it changed.

    The member can then be elected, and replicate its log. Raft needs no durable commit index, and no entry changes.
    """
    removal_index, state, cursor = removal
    if state.get(_STATE_COMMIT_INDEX, 0) < removal_index:
        return False
    data = _encode_fields(state | {_STATE_COMMIT_INDEX: removal_index - 1})
    checksum = google_crc32c.extend(cursor.checksum, data)
    frame = _encode_frame(_encode_fields({_RECORD_TYPE: _STATE_RECORD, _RECORD_CHECKSUM: checksum, _RECORD_DATA: data}))
    with list_log_files(etcd_directory)[-1].open("r+b", buffering=0) as file:
        if any(os.pread(file.fileno(), len(frame), cursor.offset)):  # A torn or corrupt record.
            return False
        os.pwrite(file.fileno(), frame, cursor.offset)
        os.fsync(file)
    return True


def _is_removal(entry: dict[int, Any], member_id: int | None) -> bool:
    change = _decode_fields(entry[_ENTRY_DATA]) if entry.get(_ENTRY_TYPE) == _MEMBER_CHANGE_ENTRY else {}
    return change.get(_CHANGE_TYPE) == _REMOVAL_CHANGE and change.get(_CHANGE_MEMBER_ID) == member_id


def _encode_frame(record: bytes) -> bytes:
    padding = -len(record) % _LENGTH_WORD.size
    return _LENGTH_WORD.pack(len(record) | (padding and (0x80 | padding) << 56)) + record + bytes(padding)


def _encode_fields(fields: Mapping[int, int | bytes]) -> bytes:
    return b"".join(
        encode_varint(number << 3) + encode_varint(value)
        if isinstance(value, int)
        else encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
        for number, value in fields.items()
    )


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def _split_length_word(word: int) -> tuple[int, int]:
    """Return the sizes of a frame's record and padding."""
    return word % (1 << 56), word >> 56 & 7


def _decode_position(record_type: int, data: bytes) -> LogPosition:
    if record_type not in _POSITION_FIELDS:
        return LogPosition()
    fields = _decode_fields(data)
    return LogPosition(*(fields[number] for number in _POSITION_FIELDS[record_type]))


def _read_records_backward(paths: list[Path]) -> Iterator[tuple[int, bytes]]:
    """Yield the type and data of each readable record, without verifying it."""
    for path in reversed(paths):
        for frame in _read_frames_backward(path):
            with contextlib.suppress(LookupError):  # A power loss can tear the last frames.
                record = _decode_fields(frame)
                yield record[_RECORD_TYPE], record[_RECORD_DATA]


def _read_frames_backward(path: Path) -> Iterator[bytes]:
    with (
        _ignore_unreadable_file(),
        contextlib.suppress(ValueError),  # The file is empty.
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
        tag, offset = decode_varint(message, offset)
        value, offset = decode_varint(message, offset)
        if tag & 7 == 2:
            fields[tag >> 3], offset = message[offset : offset + value], offset + value
        else:
            fields[tag >> 3] = value
    return fields


def decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for byte_index, byte in enumerate(message[offset : offset + 10]):
        value |= (byte & 0x7F) << 7 * byte_index
        if byte < 0x80:
            return value, offset + byte_index + 1
    raise IndexError(f"unterminated integer at {offset=}")

"""Reading of untrusted Arrow IPC streams in bounded memory.

PyArrow allocates whatever size a compressed buffer declares, and does not expose those sizes.
They are therefore read from each message's FlatBuffers metadata (Message.fbs in the Arrow format).
"""

import struct
from collections import Counter

import pyarrow as pa

from coengage.core.errors import BatchTooLargeError, InvalidInputError
from coengage.events.columns import ColumnMatcher
from coengage.events.schema import EVENT_SCHEMA, MAX_BATCH_ROWS, MAX_BODY_BYTES

MAX_DECODED_BYTES = 2 * MAX_BODY_BYTES
MAX_MESSAGE_COUNT = 10_000
_READ_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)
_FIELD_NAMES = EVENT_SCHEMA.names

# Field indexes of the FlatBuffers tables Message, DictionaryBatch and RecordBatch.
_MESSAGE_HEADER = 2
_DICTIONARY_ID, _DICTIONARY_DATA, _DICTIONARY_IS_DELTA = 0, 1, 2
_BATCH_BUFFERS, _BATCH_COMPRESSION = 2, 3
_LEGACY_COMPRESSION_KEY = b"ARROW:experimental_compression"


def check_limit(value: int, limit: int, unit: str) -> None:
    if value > limit:
        raise BatchTooLargeError(f"a batch may have at most {limit} {unit}, got {value}: send smaller batches")


def write_stream(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table.combine_chunks())
    return sink.getvalue().to_pybytes()


def read_stream(body: bytes, matcher: ColumnMatcher | None = None) -> pa.Table:
    """Return the columns, or with `matcher` the event columns, with their offsets, indexes and strings validated."""
    try:
        _check_decoded_size(body)
        table = pa.ipc.open_stream(source := pa.BufferReader(body), options=_READ_OPTIONS).read_all()
        if unread_size := len(body) - source.tell():
            raise InvalidInputError(f"{unread_size} bytes follow the Arrow IPC stream: send one stream per request")
        check_limit(table.num_rows, MAX_BATCH_ROWS, "events" if matcher else "rows")
        if matcher and (names := table.schema.names) != _FIELD_NAMES:
            columns = matcher.match(names)
            table = table.select(list(columns.values())).rename_columns(list(columns))
        table.validate(full=True)
    except InvalidInputError:
        raise
    except (pa.ArrowException, OSError, ValueError, struct.error) as error:
        raise InvalidInputError(f"malformed Arrow IPC stream: {error}") from error
    return table


def _check_decoded_size(body: bytes) -> None:
    """Check the size after decompression. Dictionaries count once per record batch, as they are validated so."""
    dictionary_sizes: Counter[bytes] = Counter()
    decoded_size = dictionary_size = 0
    for message_count, message in enumerate(pa.ipc.MessageReader.open_stream(pa.BufferReader(body)), 1):
        check_limit(message_count, MAX_MESSAGE_COUNT, "Arrow IPC messages")
        metadata = message.metadata.to_pybytes()
        header = _find_child(metadata, _follow_offset(metadata, 0), _MESSAGE_HEADER)
        if message.type == "record batch":
            decoded_size += _get_batch_size(metadata, header, message.body) + dictionary_size
        elif message.type == "dictionary":
            size = _get_batch_size(metadata, _find_child(metadata, header, _DICTIONARY_DATA), message.body)
            dictionary_id = _read_scalar(metadata, header, _DICTIONARY_ID, 8)
            if _read_scalar(metadata, header, _DICTIONARY_IS_DELTA, 1) == b"\0":
                dictionary_size -= dictionary_sizes.pop(dictionary_id, 0)
            dictionary_sizes[dictionary_id] += size
            dictionary_size += size
            decoded_size += size
        check_limit(decoded_size, MAX_DECODED_BYTES, "bytes after decoding")


def _get_batch_size(metadata: bytes, batch: int, body: pa.Buffer) -> int:
    buffers = _find_child(metadata, batch, _BATCH_BUFFERS)
    (buffer_count,) = struct.unpack_from("<I", metadata, buffers)
    extents = struct.iter_unpack("<QQ", metadata[buffers + 4 : buffers + 4 + 16 * buffer_count])
    is_compressed = _find_field(metadata, batch, _BATCH_COMPRESSION) or _LEGACY_COMPRESSION_KEY in metadata
    size = 0
    for offset, length in extents:
        if length and offset + length > len(body):
            raise ValueError(f"buffer with offset={offset}, length={length} exceeds the message body")
        size += max(length, struct.unpack_from("<q", body, offset)[0]) if is_compressed and length else length
    return size


def _follow_offset(metadata: bytes, position: int) -> int:
    return position + struct.unpack_from("<I", metadata, position)[0]


def _find_field(metadata: bytes, table: int, field_index: int) -> int | None:
    vtable = table - struct.unpack_from("<i", metadata, table)[0]
    entry = 4 + 2 * field_index
    if entry >= struct.unpack_from("<H", metadata, vtable)[0]:
        return None
    (offset,) = struct.unpack_from("<H", metadata, vtable + entry)
    return table + offset if offset else None


def _find_child(metadata: bytes, table: int, field_index: int) -> int:
    position = _find_field(metadata, table, field_index)
    if position is None:
        raise ValueError(f"message metadata lacks the field with index={field_index}")
    return _follow_offset(metadata, position)


def _read_scalar(metadata: bytes, table: int, field_index: int, size: int) -> bytes:
    position = _find_field(metadata, table, field_index)
    return bytes(size) if position is None else metadata[position : position + size]

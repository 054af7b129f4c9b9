"""Messages between shards. Each is a MESSAGE header and `count` queries, and is answered in query order.

    kind           query                   answer
    FIND_NODES     text                    NODE
    READ_IDS       uint32 index            text
    READ_PROFILES  text                    profile (profiles.py)
    READ_LISTS     LIST_QUERY              row, cut to the length

READ_LISTS continues with `queue_count` QUEUE_QUERY records. Its reply starts with the 64-bit offset of the
live lists that follow the rows: the trending sample if requested, then one per QUEUE_QUERY.
A message ends with COPY_SIZE bytes of padding, and a reply with ROW_PADDING.
"""

import ctypes
from collections.abc import Generator, Iterator, Mapping
from typing import TypeAlias, TypeVar

import numpy as np

from coengage.core.errors import UnavailableError
from coengage.core.rows import Buffer
from coengage.index.formats import CODE_COUNT
from coengage.index.texts import COPY_SIZE
from coengage.jit.intrinsics import compile_helper, compile_inline, view_struct
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.requests import MAX_BATCH_SIZE, MAX_COUNT

Result = TypeVar("Result")
# Yields one round's messages by shard, and is sent their replies.
Exchange: TypeAlias = Generator[dict[int, bytes], Mapping[int, Buffer], Result]

PROTOCOL_VERSION = 1
FIND_NODES, READ_IDS, READ_PROFILES, READ_LISTS = range(4)
MALFORMED, OVERRUN = -1, -2  # Returned instead of the size of a reply.
MESSAGE = np.dtype(
    [
        ("protocol_version", "i1"),
        ("kind", "i1"),
        ("table", "i1"),
        ("with_trending", "?"),
        ("probe_factor", "<i2"),
        ("queue_count", "<i2"),
        ("count", "<i4"),
        ("byte_count", "<i4"),  # With the header, without the padding.
    ]
)
NODE = np.dtype([("index", "<u4"), ("code", "<u4")])
LIST_QUERY = np.dtype([("index", "<u4"), ("length", "<u2")])
MESSAGE_HEADER_SIZE, NODE_SIZE, LIST_QUERY_SIZE = MESSAGE.itemsize, NODE.itemsize, LIST_QUERY.itemsize
CODES_SIZE = 4 * CODE_COUNT
QUEUE_QUERY_SIZE = CODES_SIZE + 2  # The user's codes, and a salt that selects overflow entries.
# The distance between the shards' messages in the outbox. The odd number of cache lines avoids set conflicts.
OUTBOX_STRIDE = 4 * MAX_BATCH_SIZE * MAX_COUNT + 5 * 64


class RawReplies(Mapping[int, Buffer]):
    """Replies whose memory lives as long as this object. Kernels read it in place, and indexing copies it."""

    def __init__(self) -> None:
        self.spans: dict[int, tuple[int, int]] = {}  # Address and size, by shard.

    def __getitem__(self, shard: int) -> bytes:
        return ctypes.string_at(*self.spans[shard])

    def __iter__(self) -> Iterator[int]:
        return iter(self.spans)

    def __len__(self) -> int:
        return len(self.spans)


def exchange_with_peers(messages: dict[int, bytes]) -> Exchange[Mapping[int, Buffer]]:
    replies = (yield messages) if messages else {}
    if set(replies) != messages.keys():
        raise UnavailableError(f"expected replies from shards {sorted(messages)}, got {sorted(replies)}")
    return replies


@compile_helper
def reset_outbox(context_address: int, kind: int, table: int, with_trending: bool) -> None:
    context = view_struct(context_address, CONTEXT)
    for shard in range(context.shard_count):
        message = view_struct(context.outbox + OUTBOX_STRIDE * shard, MESSAGE)
        message.protocol_version, message.kind, message.table = PROTOCOL_VERSION, kind, table
        message.with_trending, message.probe_factor = with_trending, context.probe_factor
        message.count, message.queue_count, message.byte_count = 0, 0, MESSAGE_HEADER_SIZE


@compile_inline
def append_query(outbox: int, shard: int, size: int) -> int:
    """Add a query of `size` bytes to the message for `shard`, and return its address."""
    message = view_struct(outbox + OUTBOX_STRIDE * shard, MESSAGE)
    message.count += 1
    message.byte_count += size
    return outbox + OUTBOX_STRIDE * shard + message.byte_count - size


@compile_inline
def append_queue_query(outbox: int, shard: int) -> int:
    message = view_struct(outbox + OUTBOX_STRIDE * shard, MESSAGE)
    message.count -= 1
    message.queue_count += 1
    return append_query(outbox, shard, QUEUE_QUERY_SIZE)


def encode_message(kind: int, table: int, count: int, queries: Buffer) -> bytes:
    header = np.array((PROTOCOL_VERSION, kind, table, False, 0, 0, count, MESSAGE_HEADER_SIZE + len(queries)), MESSAGE)
    return b"".join([header.tobytes(), queries, bytes(COPY_SIZE)])

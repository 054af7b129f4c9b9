"""Messages between shards. Each is a MessageHeader and `count` queries, and is answered in query order.

    kind           query                    answer
    FIND_NODES     encoded ID               Node
    READ_IDS       uint32 index             encoded ID, which is empty for a deleted user
    READ_DEGREES   uint32 item index        uint32 number of users, or for HISTORIES, `ShardFiles.history_counts`
    READ_LISTS     uint32 index             list
    RANK_REQUESTS  request (routing.py)     results (result_messages.py)
    READ_SEEDS     one request              MessagePack of its cluster, seed indexes, seed weights and new seeds' IDs

Messages and replies end with ROW_PADDING bytes.
"""

from collections.abc import Generator, Mapping
from typing import Generic, NamedTuple, TypeAlias, TypeVar

import numpy as np

from coengage.core.errors import UnavailableError
from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_BITS
from coengage.index.encoded_ids import get_slot
from coengage.index.formats import ROW_PADDING, USER_IDS
from coengage.jit.arrays import define_view
from coengage.jit.intrinsics import compile_inline
from coengage.jit.memory import allocate_array, map_private_memory
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, UInt32, get_dtype, get_size

Result = TypeVar("Result")
# Yields one round's messages by shard, and is sent their replies.
Exchange: TypeAlias = Generator[dict[int, bytes], Mapping[int, Buffer], Result]

FIND_NODES, READ_IDS, READ_DEGREES, READ_LISTS, RANK_REQUESTS, READ_SEEDS = range(6)
# The odd number of cache lines avoids set conflicts between the messages of an Outbox.
MAX_MESSAGE_SIZE = (4 << 20) + 5 * 64


class MessageHeader(Struct):
    kind: UInt16
    table: UInt16
    count: UInt32


class Node(Struct):
    index: UInt32
    code: UInt32


class Outbox(Struct):
    """One message per shard."""

    messages: Bytes
    sizes: Array[int]  # Without the padding.
    query_count: int


HEADER_SIZE = get_size(MessageHeader)
view_message_header = define_view(MessageHeader)
# No query, of a kind that a replica answers only after it has replayed the log.
PROBE_MESSAGE = np.array((READ_IDS, USER_IDS, 0), get_dtype(MessageHeader)).tobytes() + bytes(ROW_PADDING)


@compile_inline
def get_shard(id_hash: int, shard_count: int) -> int:
    return (get_slot(id_hash) * shard_count) >> SLOT_BITS


@compile_inline
def reset_outbox(outbox: Outbox) -> None:
    for shard in range(len(outbox.sizes)):
        outbox.sizes[shard] = 0
    outbox.query_count = 0


@compile_inline
def append_query(outbox: Outbox, shard: int, kind: int, table: int, size: int) -> Bytes:
    """Add a query of `size` bytes to the message for `shard`, and return its memory."""
    message, start = outbox.messages[MAX_MESSAGE_SIZE * shard :], max(outbox.sizes[shard], HEADER_SIZE)
    header = view_message_header(message, 0)
    if start + size + ROW_PADDING > MAX_MESSAGE_SIZE:
        raise ValueError("a message exceeds MAX_MESSAGE_SIZE")
    header.kind, header.table, header.count = kind, table, 1 if start == HEADER_SIZE else header.count + 1
    outbox.sizes[shard] = start + size
    outbox.query_count += 1
    return message[start:]


class MessageBuilder:
    """An Outbox that kernels fill and Python reads."""

    def __init__(self, shard_count: int) -> None:
        self._memory = map_private_memory(MAX_MESSAGE_SIZE * shard_count)
        self.outbox = Outbox(messages=Array(UInt8, self._memory), sizes=allocate_array(int, shard_count))
        self._sizes = self.outbox.sizes.values.data

    def view_message(self, shard: int) -> Bytes:
        """Return the memory in which kernels build each message for `shard`."""
        return Array(UInt8, memoryview(self._memory)[MAX_MESSAGE_SIZE * shard :][:MAX_MESSAGE_SIZE])

    def copy_messages(self) -> dict[int, bytes]:
        return {
            shard: self._memory[MAX_MESSAGE_SIZE * shard : MAX_MESSAGE_SIZE * shard + size + ROW_PADDING]
            for shard, size in enumerate(self._sizes.tolist())
            if size
        }


def get_message_kind(message: Buffer) -> int:
    return int.from_bytes(message[:2], "little")


def reads_live_state(message: Buffer) -> bool:
    kind = get_message_kind(message)
    return kind in (RANK_REQUESTS, READ_SEEDS) or (
        kind == READ_IDS and int.from_bytes(message[2:4], "little") == USER_IDS
    )


class Finished(NamedTuple, Generic[Result]):
    result: Result


def advance_exchange(
    exchange: Exchange[Result], replies: Mapping[int, Buffer] | Exception | None
) -> dict[int, bytes] | Finished[Result]:
    """Return the messages of the next round, or the result. `replies` is None at first, or a failed round's error."""
    try:
        if replies is None:
            return next(exchange)
        return exchange.throw(replies) if isinstance(replies, Exception) else exchange.send(replies)
    except StopIteration as stop:
        return Finished(stop.value)


def exchange_with_peers(messages: dict[int, bytes]) -> Exchange[Mapping[int, Buffer]]:
    replies = (yield messages) if messages else {}
    if replies.keys() != messages.keys():
        raise UnavailableError(f"expected replies from shards {sorted(messages)}, got {sorted(replies)}")
    return replies


def encode_message(kind: int, table: int, count: int, queries: Buffer) -> bytes:
    return b"".join([np.array((kind, table, count), get_dtype(MessageHeader)).tobytes(), queries, bytes(ROW_PADDING)])

"""Messages to a server of another shard. Each is a MessageHeader, a body and ROW_PADDING bytes, and has one reply.

    kind                 body                           reply
    RANK_REQUESTS        `count` requests (routing.py)  Their results (result_messages.py)
    EXPLAIN_REQUEST      MessagePack of a Request       MessagePack of its explanation
    FIND_SIMILAR_USERS   A user's ID                    MessagePack of the neighbors' indexes and scores
    READ_USER_IDS        uint32 indexes                 MessagePack of the IDs, which are empty for deleted users

The receiver answers from its own memory, and never sends a message in turn.
"""

import numpy as np

from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_BITS
from coengage.index.encoded_ids import get_slot
from coengage.index.formats import ROW_PADDING
from coengage.jit.arrays import define_view
from coengage.jit.intrinsics import compile_inline
from coengage.jit.memory import allocate_array, map_private_memory
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt32, get_dtype, get_size

RANK_REQUESTS, EXPLAIN_REQUEST, FIND_SIMILAR_USERS, READ_USER_IDS = range(4)
# The odd number of cache lines avoids set conflicts between the messages of an Outbox.
MAX_MESSAGE_SIZE = (4 << 20) + 5 * 64


class MessageHeader(Struct):
    kind: UInt32
    count: UInt32


class Outbox(Struct):
    """One RANK_REQUESTS message per shard."""

    messages: Bytes
    sizes: Array[int]  # Without the padding.


HEADER_SIZE = get_size(MessageHeader)
view_message_header = define_view(MessageHeader)


@compile_inline
def get_shard(id_hash: int, shard_count: int) -> int:
    return (get_slot(id_hash) * shard_count) >> SLOT_BITS


@compile_inline
def reset_outbox(outbox: Outbox) -> None:
    for shard in range(len(outbox.sizes)):
        outbox.sizes[shard] = 0


@compile_inline
def append_request(outbox: Outbox, shard: int, size: int) -> Bytes:
    """Add a request of `size` bytes to the message for `shard`, and return its memory."""
    message, start = outbox.messages[MAX_MESSAGE_SIZE * shard :], max(outbox.sizes[shard], HEADER_SIZE)
    header = view_message_header(message, 0)
    if start + size + ROW_PADDING > MAX_MESSAGE_SIZE:
        raise ValueError("a message exceeds MAX_MESSAGE_SIZE")
    header.kind, header.count = RANK_REQUESTS, 1 if start == HEADER_SIZE else header.count + 1
    outbox.sizes[shard] = start + size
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
    return int.from_bytes(message[:4], "little")


def encode_message(kind: int, body: Buffer) -> bytes:
    return b"".join([np.array((kind, 1), get_dtype(MessageHeader)).tobytes(), body, bytes(ROW_PADDING)])


PROBE_MESSAGE = encode_message(READ_USER_IDS, b"")

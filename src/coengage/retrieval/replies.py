"""Answers the messages (messages.py) of other shards' servers."""

import msgspec
import numpy as np

from coengage.core.errors import InvalidInputError
from coengage.core.rows import Buffer
from coengage.index.formats import ROW_PADDING
from coengage.retrieval.engine import Engine
from coengage.retrieval.explanation import explain
from coengage.retrieval.messages import (
    EXPLAIN_REQUEST,
    FIND_SIMILAR_USERS,
    HEADER_SIZE,
    MAX_MESSAGE_SIZE,
    RANK_REQUESTS,
    READ_USER_IDS,
    get_message_kind,
)
from coengage.retrieval.requests import Request
from coengage.retrieval.similar_users import find_neighbor_indexes, read_user_ids


def answer_message(engine: Engine, message: Buffer) -> bytes:
    """Raise ValueError if `message` is malformed."""
    if not HEADER_SIZE + ROW_PADDING <= len(message) <= MAX_MESSAGE_SIZE:
        raise ValueError(f"a message has {len(message)} bytes")
    if (kind := get_message_kind(message)) == RANK_REQUESTS:
        return engine.rank_for_peer(message)
    body = bytes(message[HEADER_SIZE:-ROW_PADDING])
    try:
        if kind == EXPLAIN_REQUEST:
            return msgspec.msgpack.encode(explain(engine, msgspec.msgpack.decode(body, type=Request)))
        if kind == FIND_SIMILAR_USERS:
            return msgspec.msgpack.encode(find_neighbor_indexes(engine.shard, body))
        if kind == READ_USER_IDS:
            return msgspec.msgpack.encode(read_user_ids(engine.shard, np.frombuffer(body, np.uint32)))
    except (InvalidInputError, msgspec.DecodeError) as error:  # The sender has validated the request.
        raise ValueError(str(error)) from error
    raise ValueError(f"a message has the unknown {kind=}")

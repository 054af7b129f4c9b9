"""Similar users: a user's PageRank neighbors. The user's shard has their indexes, and their shards their IDs."""

from collections.abc import Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import Buffer, Rows
from coengage.events.schema import MAX_ID_BYTES
from coengage.index.formats import NO_INDEX, USER_IDS, USER_LISTS
from coengage.retrieval.messages import FIND_SIMILAR_USERS, READ_USER_IDS, encode_message
from coengage.retrieval.requests import MAX_COUNT, Neighbors, check_range
from coengage.retrieval.shard import Shard, read_bits


def find_neighbor_indexes(shard: Shard, user_id: bytes) -> tuple[list[int], list[float]]:
    """Return the neighbors of a user of this shard, and their scores. An unknown or deleted user has none."""
    check_range("byte length of user_id", len(user_id), 1, MAX_ID_BYTES)
    index = shard.find_nodes(USER_IDS, Rows.from_buffers([user_id]))["index"]
    if index[0] == NO_INDEX or read_bits(shard.live.deleted_users.values, index)[0]:
        return [], []
    ((indexes, weights, _),) = shard.read_lists(USER_LISTS, index)
    # Coarse levels can round a later weight above an earlier one.
    return indexes.tolist(), np.minimum.accumulate(weights).tolist()


def read_user_ids(shard: Shard, indexes: NDArray[np.uint32]) -> list[str]:
    """A deleted user's ID is empty. Raise ValueError if an index belongs to another shard."""
    first_index, end_index = shard.files.get_boundaries(USER_IDS)[shard.number :][:2]
    if np.any((indexes < first_index) | (indexes >= end_index)):
        raise ValueError(f"an index is not in shard {shard.number}")
    is_deleted = read_bits(shard.live.deleted_users.values, indexes).tolist()
    return ["" if is_deleted[row] else user_id for row, user_id in enumerate(shard.read_ids(USER_IDS, indexes))]


class SimilarUsersRead:
    """The three steps of one read. The first two return messages by shard, whose replies the next step takes."""

    def __init__(self, shard: Shard, user_id: bytes, count: int) -> None:
        check_range("byte length of user_id", len(user_id), 1, MAX_ID_BYTES)
        check_range("count", count, 1, MAX_COUNT)
        self._shard, self._user_id, self._count = shard, user_id, count

    def request_indexes(self) -> dict[int, bytes]:
        (number,) = self._shard.find_shards(Rows.from_buffers([self._user_id])).tolist()
        return {number: encode_message(FIND_SIMILAR_USERS, self._user_id)}

    def request_ids(self, replies: Mapping[int, Buffer]) -> dict[int, bytes]:
        ((index_list, self._scores),) = map(msgspec.msgpack.decode, replies.values())
        indexes = np.array(index_list, np.uint32)
        self._shards = np.searchsorted(self._shard.files.get_boundaries(USER_IDS), indexes, side="right") - 1
        return {
            number: encode_message(READ_USER_IDS, indexes[self._shards == number].tobytes())
            for number in np.unique(self._shards).tolist()
        }

    def collect_neighbors(self, replies: Mapping[int, Buffer]) -> Neighbors:
        shard_ids = {number: iter(msgspec.msgpack.decode(reply)) for number, reply in replies.items()}
        ids = [next(shard_ids[number]) for number in self._shards.tolist()]
        rows = [row for row, user_id in enumerate(ids) if user_id][: self._count]
        return Neighbors([ids[row] for row in rows], [float(f"{self._scores[row]:.4g}") for row in rows])

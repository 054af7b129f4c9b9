"""Finds what the version and the live state hold about a shard's users."""

from coengage.index.formats import NO_INDEX
from coengage.index.histories import HISTORY_HEADER_SIZE, WORD_SIZE, view_history_header
from coengage.index.tables import Lookup, find_nodes, find_part, get_code, get_row, prefetch_offset
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.types import Array, Bytes, Struct, UInt32
from coengage.live.id_map import NO_POSITION, Arena, prefetch_bucket, prefetch_first_node, prefetch_position
from coengage.live.items import is_bit_set
from coengage.live.pool import get_uncoded_cluster
from coengage.live.state import LiveState
from coengage.live.user_events import find_newest_block, get_block
from coengage.retrieval.graph import Graph

_PREFETCHED_BLOCK_COUNT = 6
# Of a history row: what is prefetched before its header is read, and in all.
_HEAD_SIZE, _MAX_PREFETCHED_SIZE = 3 * CACHE_LINE_SIZE, 20 * CACHE_LINE_SIZE


class Profile(Struct):
    id_hash: int
    codes: Array[UInt32]  # Empty if the version lacks the user.
    history: Bytes
    block_position: int  # Of the newest EventBlock, or NO_POSITION.


@compile_inline
def _prefetch_older_blocks(arena: Arena, profiles: Array[Profile]) -> None:
    """Follow all users' lists of blocks in step, so that their cache misses overlap."""
    for depth in range(1, _PREFETCHED_BLOCK_COUNT):
        for row in range(len(profiles)):
            position = profiles[row].block_position
            for _ in range(depth):
                position = get_block(arena, position).previous_position
            prefetch_position(arena, position)


@compile_helper
def find_profiles(
    graph: Graph, live: LiveState, encoded_ids: Bytes, lookups: Array[Lookup], profiles: Array[Profile]
) -> int:
    """Fill `lookups` and as many `profiles`, and return the size of their IDs. The version lacks a deleted user."""
    size = find_nodes(graph.user_ids, encoded_ids, lookups)
    for row in range(len(lookups)):
        user = lookups[row]
        prefetch_bucket(live.users, user.id_hash)
        if user.index != NO_INDEX and live.status.has_deleted_users and is_bit_set(live.deleted_users, user.index):
            user.index, user.codes = NO_INDEX, user.codes[:0]
        if user.index != NO_INDEX:
            prefetch_offset(find_part(graph.histories, user.index), user.index)
    for row in range(len(lookups)):
        user, profile = lookups[row], profiles[row]
        prefetch_first_node(live.users, user.id_hash)
        profile.id_hash, profile.codes, profile.history = user.id_hash, user.codes, graph.empty_row
        if user.index != NO_INDEX:
            profile.history = get_row(find_part(graph.histories, user.index), user.index)
            for offset in range(0, _HEAD_SIZE, CACHE_LINE_SIZE):
                prefetch_element(profile.history, offset)
    for row in range(len(lookups)):
        profiles[row].block_position = find_newest_block(live.users, lookups[row])
        prefetch_position(live.users.arena, profiles[row].block_position)
        header = view_history_header(profiles[row].history, 0)
        row_size = HISTORY_HEADER_SIZE + WORD_SIZE * (header.detail_count + header.item_count)
        for offset in range(_HEAD_SIZE, min(row_size + CACHE_LINE_SIZE, _MAX_PREFETCHED_SIZE), CACHE_LINE_SIZE):
            prefetch_element(profiles[row].history, min(offset, row_size))
    _prefetch_older_blocks(live.users.arena, profiles[: len(lookups)])
    return size


@compile_inline
def get_home_cluster(live: LiveState, profile: Profile) -> int:
    """Return the cluster from the version, else from a live item, else an uncoded one, or NO_INDEX without events."""
    cluster = get_code(profile.codes, 0)
    if cluster != NO_INDEX or profile.block_position == NO_POSITION:
        return cluster
    cluster = get_block(live.users.arena, profile.block_position).inferred_code
    return cluster if cluster != NO_INDEX else get_uncoded_cluster(live.pool, profile.id_hash)

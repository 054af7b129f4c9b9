"""Finds what the version and the live state hold about a shard's users."""

from coengage.index.formats import NO_INDEX
from coengage.index.histories import HISTORY_HEADER_SIZE, WORD_SIZE, view_history_header
from coengage.index.tables import Lookup, find_nodes, find_part, get_code, get_row, prefetch_offset
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.types import Array, Bytes, Struct, UInt32
from coengage.live.items import is_bit_set
from coengage.live.ring import NO_POSITION, Ring, get_ring_bytes, is_retained
from coengage.live.state import LiveState
from coengage.live.user_events import prefetch_block, read_oldest_position
from coengage.live.users import get_ring, prefetch_node, prefetch_user, read_user
from coengage.retrieval.graph import Graph

_PREFETCHED_BLOCK_COUNT = 6
# Of a history row: what is prefetched before its header is read, and in all.
_HEAD_SIZE, _MAX_PREFETCHED_SIZE = 3 * CACHE_LINE_SIZE, 20 * CACHE_LINE_SIZE


class Profile(Struct):
    id_hash: int
    codes: Array[UInt32]  # Empty if the version lacks the user.
    history: Bytes
    ring: Ring
    # Of the user's newest and first EventBlock, or NO_POSITION.
    block_position: int
    oldest_position: int
    cluster_number: int  # As in LiveUser.
    # Scratch: the block that is prefetched next.
    next_position: int
    next_block: Bytes


@compile_inline
def _prefetch_blocks(profiles: Array[Profile]) -> None:
    """Follow all users' lists of blocks in step, so that their cache misses overlap."""
    for depth in range(_PREFETCHED_BLOCK_COUNT):
        for row in range(len(profiles)):  # TLB misses overlap only in a loop that does little else.
            prefetch_element(profiles[row].next_block, 0)
            prefetch_element(profiles[row].next_block, CACHE_LINE_SIZE)
        for row in range(len(profiles)):
            profile = profiles[row]
            if profile.next_position > NO_POSITION:
                profile.next_position = prefetch_block(profile.next_block, depth == 0)
                profile.next_block = get_ring_bytes(profile.ring, profile.next_position)


@compile_helper
def find_profiles(
    graph: Graph, live: LiveState, encoded_ids: Bytes, lookups: Array[Lookup], profiles: Array[Profile]
) -> int:
    """Fill `lookups` and as many `profiles`, and return the size of their IDs. The version lacks a deleted user."""
    size = find_nodes(graph.user_ids, encoded_ids, lookups)
    for row in range(len(lookups)):
        user = lookups[row]
        if user.index != NO_INDEX and live.status.has_deleted_users and is_bit_set(live.deleted_users, user.index):
            user.index, user.codes = NO_INDEX, user.codes[:0]
        prefetch_user(live.users, user)
        if user.index != NO_INDEX:
            prefetch_offset(find_part(graph.histories, user.index), user.index)
    for row in range(len(lookups)):
        user, profile = lookups[row], profiles[row]
        prefetch_node(live.users, user)
        profile.id_hash, profile.codes, profile.history = user.id_hash, user.codes, graph.empty_row
        if user.index != NO_INDEX:
            profile.history = get_row(find_part(graph.histories, user.index), user.index)
    for row in range(len(lookups)):
        prefetch_element(profiles[row].codes, 0)
        for offset in range(0, _HEAD_SIZE, CACHE_LINE_SIZE):
            prefetch_element(profiles[row].history, offset)
    for row in range(len(lookups)):
        profile, header = profiles[row], view_history_header(profiles[row].history, 0)
        profile.ring = get_ring(live.users, profile.id_hash)
        profile.block_position, profile.cluster_number = read_user(live.users, lookups[row])
        profile.next_position, profile.next_block = (
            profile.block_position,
            get_ring_bytes(profile.ring, profile.block_position),
        )
        row_size = HISTORY_HEADER_SIZE + WORD_SIZE * (header.detail_count + header.item_count)
        for offset in range(_HEAD_SIZE, min(row_size + CACHE_LINE_SIZE, _MAX_PREFETCHED_SIZE), CACHE_LINE_SIZE):
            prefetch_element(profile.history, min(offset, row_size))
    _prefetch_blocks(profiles[: len(lookups)])
    for row in range(len(lookups)):
        profiles[row].oldest_position = read_oldest_position(profiles[row].ring, profiles[row].block_position)
    return size


@compile_inline
def get_home_cluster(profile: Profile) -> int:
    """Return the cluster from the version, else from a live item, else an uncoded one, or NO_INDEX without events."""
    cluster = get_code(profile.codes, 0)
    return profile.cluster_number - 1 if cluster == NO_INDEX and profile.cluster_number != 0 else cluster


@compile_inline
def has_lost_events(profile: Profile) -> bool:
    """Return whether the ring has overwritten any of the user's events. Call this after reading them."""
    return profile.oldest_position != NO_POSITION and not is_retained(profile.ring, profile.oldest_position)

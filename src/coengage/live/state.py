"""The layout of one server's live state for one version. All zeros is the empty state, so nobody initializes it."""

import mmap
import os
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.index.shard_files import ShardFiles
from coengage.jit.memory import (
    HUGE_PAGE_SIZE,
    allocate_huge_pages,
    map_aligned_file,
    map_private_memory,
)
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt32, get_size
from coengage.live.counters import (
    Counters,
    LiveClock,
)
from coengage.live.id_map import MAX_ARENA_SIZE, Arena, ArenaUsage, IdMap
from coengage.live.item_queues import (
    ItemQueues,
)
from coengage.live.items import MAX_NEW_ITEM_COUNT, ItemTotals, LiveItems
from coengage.live.pool import Pool
from coengage.live.pool_history import PoolHistory
from coengage.live.table_layout import create_tables, describe_tables, round_up_to_power_of_two
from coengage.retrieval.attributes.store import Attributes, create_attributes, describe_layout

DEFAULT_LIVE_BYTES = 8 << 30
MIN_ITEM_ARENA_SIZE = 8 << 30  # Every version holds all registered and hidden IDs, so `live_bytes` doesn't limit them.
_ARENA_BYTES_PER_BUCKET = 2048
_MIN_BYTES_PER_NEW_ITEM = 16


class LiveStatus(Struct):
    inexact_item_count: int  # The number of `CountErrors.inexact_keys`.
    # Or upserts, for lack of memory on this server, or on one whose activities it applies.
    has_dropped_events: bool
    refuses_new_items: bool  # Activities may not add item keys, because memory is short.
    has_deleted_users: bool
    has_inexact_removal: bool  # A deletion needs history entries that a graph of an earlier release lacks.
    has_unknown_types: bool  # The build, this server, or one whose activities it applies has skipped an unknown type.
    is_rebuilding: bool  # The activities of all shards are being applied again.


class UserActivity(Struct):
    """A count of a user's events, which halves in each period."""

    count: UInt32
    period: UInt32


class LiveState(Struct):
    clock: LiveClock
    status: LiveStatus
    pool: Pool
    pool_history: PoolHistory
    counters: Counters
    item_queues: ItemQueues
    items: LiveItems
    attributes: Attributes
    users: IdMap  # From this shard's user IDs to their newest EventBlock.
    deleted_users: Bytes  # A bitmap by index.
    # By index minus `first_user_index`, from the events that the version has read. They need no EventBlock.
    read_activities: Array[UserActivity]
    first_user_index: int


def map_live_state(
    files: ShardFiles, shard: int, path: Path | None, pool_window: float, live_bytes: int
) -> tuple[LiveState, list[NDArray[np.uint8]]]:
    """Return the state in the file at `path`, or else in private memory, and the regions to prefault."""
    user_boundaries, item_count = files.common["user_boundaries"].tolist(), files.item_count
    user_count, arena_size = user_boundaries[shard + 1] - user_boundaries[shard], min(live_bytes, MAX_ARENA_SIZE)
    bucket_count = arena_size // _ARENA_BYTES_PER_BUCKET
    item_arena_size = max(arena_size, MIN_ITEM_ARENA_SIZE)
    new_item_count = min(item_arena_size // _MIN_BYTES_PER_NEW_ITEM, MAX_NEW_ITEM_COUNT)
    user_bucket_count = round_up_to_power_of_two(max(bucket_count, user_count // 2))
    attribute_layout = describe_layout(files, item_count + new_item_count, live_bytes)
    layout: dict[str, tuple[Any, int, int]] = {  # Element type, length, and the length that is accessed densely.
        **attribute_layout,
        **describe_tables(files, pool_window),
        "user_buckets": (UInt32, user_bucket_count, user_bucket_count if 64 * user_count > user_bucket_count else 0),
        "item_buckets": (UInt32, round_up_to_power_of_two(item_arena_size // _ARENA_BYTES_PER_BUCKET), 0),
        "new_positions": (UInt32, new_item_count, 0),
        **dict.fromkeys(("hidden", "orphaned"), (UInt8, (item_count + new_item_count) // 8 + 4, 0)),
        "blocked": (UInt8, (item_count + new_item_count) // 8 + 4, item_count // 8),  # Read for each result.
        "deleted_users": (UInt8, user_boundaries[-1] // 8 + 1, 0),
        **{struct.__name__: (struct, 1, 0) for struct in (LiveClock, LiveStatus, ArenaUsage, ItemTotals)},
        "arena": (UInt8, arena_size, 0),
        "item_usage": (ArenaUsage, 1, 0),
        "item_arena": (UInt8, item_arena_size, 0),
        "read_activities": (UserActivity, user_count + 1, 0),
    }
    regions = _map_regions(
        {name: get_size(element) * np.array(lengths) for name, (element, *lengths) in layout.items()}, path
    )
    arrays: dict[str, Array[Any]] = {name: Array(layout[name][0], region) for name, region in regions.items()}
    arena, clock = Arena(data=arrays["arena"], usage=ArenaUsage(regions["ArenaUsage"])), LiveClock(regions["LiveClock"])
    item_arena = Arena(data=arrays["item_arena"], usage=ArenaUsage(regions["item_usage"]))
    state = LiveState(
        clock=clock,
        status=LiveStatus(regions["LiveStatus"]),
        **create_tables(files, pool_window, clock, arrays),
        items=LiveItems(
            known_count=item_count,
            totals=ItemTotals(regions["ItemTotals"]),
            new_keys=IdMap(arena=item_arena, buckets=arrays["item_buckets"]),
            **{name: arrays[name] for name in ("new_positions", "hidden", "orphaned", "blocked")},
        ),
        attributes=create_attributes(files, arrays),
        users=IdMap(arena=arena, buckets=arrays["user_buckets"]),
        deleted_users=arrays["deleted_users"],
        read_activities=arrays["read_activities"],
        first_user_index=user_boundaries[shard],
    )
    # The attributes span so many addresses that a search for their resident pages would be slow.
    return state, [region for name, region in regions.items() if name not in attribute_layout]


def _map_regions(sizes: dict[str, NDArray[np.int64]], path: Path | None) -> dict[str, NDArray[np.uint8]]:
    """`sizes` has each region's size, and that of its densely accessed start, which gets huge pages if it is shared."""
    if path is None:
        return {name: np.frombuffer(map_private_memory(size), np.uint8) for name, (size, _) in sizes.items()}
    offsets = np.cumsum([0, *(size + -size % HUGE_PAGE_SIZE for size, _ in sizes.values())]).tolist()
    with path.open("r+b") as file:
        if (previous_size := os.fstat(file.fileno()).st_size) not in (0, offsets[-1]):
            raise ValueError(f"live_path={path} was opened with other arguments")
        file.truncate(offsets[-1])
    memory = map_aligned_file(path, writable=True)
    if previous_size == 0:  # Later mappings get the file's huge pages without a request.
        for (_, dense_size), offset in zip(sizes.values(), offsets, strict=False):
            allocate_huge_pages(memory[offset:][: round(dense_size / HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE])
            # Without huge pages, these pages would otherwise count as free live memory until their first use.
            memory[offset:][: dense_size : mmap.PAGESIZE].sum()
    return {name: memory[offset:][:size] for (name, (size, _)), offset in zip(sizes.items(), offsets, strict=False)}

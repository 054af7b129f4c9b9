"""The layout of one server's live state for one version. All zeros is the empty state, so nobody initializes it."""

import mmap
import os
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.memory_division import LiveLimits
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
from coengage.live.feedback.state import (
    Feedback,
    FeedbackOptions,
    create_feedback,
    describe_feedback_layout,
    map_impressions,
)
from coengage.live.id_map import ALIGNMENT, MAX_ARENA_SIZE, Arena, ArenaUsage, IdMap, count_buckets
from coengage.live.item_queues import (
    ItemQueues,
)
from coengage.live.items import MAX_NEW_ITEM_COUNT, ItemTotals, LiveItems
from coengage.live.pool import Pool
from coengage.live.table_layout import create_tables, describe_tables
from coengage.live.users import LiveUsers, create_users, describe_user_layout
from coengage.retrieval.attributes.store import Attributes, create_attributes, describe_layout, measure_registered_items

_ARENA_SHARE = 7 / 8  # Of the item IDs' memory. Their buckets and positions take the rest.


class LiveStatus(Struct):
    incomplete_shard_count: int  # Of the other shards whose sources lack events, or have an inexact removal.
    has_dropped_events: bool  # Their items got no key on this server.
    has_deleted_users: bool
    has_inexact_removal: bool  # A deletion needs overwritten events, or history entries that an earlier release lost.
    has_unknown_types: bool  # The build or this server has skipped an unknown type.


class LiveState(Struct):
    clock: LiveClock
    status: LiveStatus
    pool: Pool
    counters: Counters
    item_queues: ItemQueues
    items: LiveItems
    attributes: Attributes
    users: LiveUsers
    feedback: Feedback
    deleted_users: Bytes  # A bitmap by index.


def map_live_state(
    files: ShardFiles, shard: int, path: Path | None, pool_window: float, limits: LiveLimits, options: FeedbackOptions
) -> tuple[LiveState, list[NDArray[np.uint8]]]:
    """Return the state in the file at `path`, or else in private memory, and the regions to prefault."""
    user_boundaries, item_count = files.common["user_boundaries"].tolist(), files.item_count
    sizes = limits.divide_memory(measure_registered_items(files))
    ring_bytes = sizes.ring_bytes - options.get_live_dislike_bytes(sizes.ring_bytes)
    item_arena_size = min(int(_ARENA_SHARE * sizes.item_bytes), MAX_ARENA_SIZE)
    new_item_count = min(item_arena_size // ALIGNMENT, MAX_NEW_ITEM_COUNT)
    attribute_layout = describe_layout(files, item_count + new_item_count, sizes.attribute_bytes)
    layout: dict[str, tuple[Any, int, int]] = {  # Element type, length, and the length that is accessed densely.
        **attribute_layout,
        **describe_tables(files, pool_window),
        **describe_user_layout(user_boundaries[shard + 1] - user_boundaries[shard], ring_bytes),
        **describe_feedback_layout(files, options, sizes.ring_bytes),
        "item_buckets": (UInt32, count_buckets(item_arena_size, UInt32), 0),
        "new_positions": (UInt32, new_item_count, 0),
        **dict.fromkeys(("hidden", "orphaned"), (UInt8, (item_count + new_item_count) // 8 + 4, 0)),
        "blocked": (UInt8, (item_count + new_item_count) // 8 + 4, item_count // 8),  # Read for each result.
        "deleted_users": (UInt8, user_boundaries[-1] // 8 + 1, 0),
        **{struct.__name__: (struct, 1, 0) for struct in (LiveClock, LiveStatus, ArenaUsage, ItemTotals)},
        "item_arena": (UInt8, item_arena_size, 0),
    }
    regions = _map_regions(
        {name: get_size(element) * np.array(lengths) for name, (element, *lengths) in layout.items()}, path
    )
    arrays: dict[str, Array[Any]] = {name: Array(layout[name][0], region) for name, region in regions.items()}
    if options.seen_durations:
        arrays["impressions"] = map_impressions(options)
        regions["impressions"] = arrays["impressions"].values
    clock = LiveClock(regions["LiveClock"])
    item_arena = Arena(data=arrays["item_arena"], usage=ArenaUsage(regions["ArenaUsage"]))
    state = LiveState(
        clock=clock,
        status=LiveStatus(regions["LiveStatus"]),
        **create_tables(files, pool_window, clock, arrays),
        items=LiveItems(
            known_count=item_count,
            new_fingerprints=arrays.get("new_fingerprints", Array(UInt8, b"")),
            totals=ItemTotals(regions["ItemTotals"]),
            new_keys=IdMap(arena=item_arena, buckets=arrays["item_buckets"]),
            **{name: arrays[name] for name in ("new_positions", "hidden", "orphaned", "blocked")},
        ),
        attributes=create_attributes(files, arrays),
        users=create_users(arrays, user_boundaries[shard]),
        feedback=create_feedback(files, options, arrays),
        deleted_users=arrays["deleted_users"],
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
            memory[offset:][: dense_size : mmap.PAGESIZE].sum()  # Without huge pages, this allocates them.
    return {name: memory[offset:][:size] for (name, (size, _)), offset in zip(sizes.items(), offsets, strict=False)}

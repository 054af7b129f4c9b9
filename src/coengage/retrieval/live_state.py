"""The layout of one (version, shard)'s live state. All zeros is the empty state, so nobody initializes it."""

import math
import os
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coengage.core.slots import SLOTS_PER_STRIPE
from coengage.index.formats import ENTRY_SIZE, NO_INDEX
from coengage.index.shard_files import ShardFiles
from coengage.index.tables import LOOKUP, get_code
from coengage.jit.intrinsics import compile_inline, load_u8, to_int64, view_struct
from coengage.jit.memory import (
    HUGE_PAGE_SIZE,
    Allocator,
    allocate_huge_pages,
    define_struct,
    map_aligned_file,
    map_private_memory,
)
from coengage.retrieval.id_set import ID_SET_BYTES
from coengage.retrieval.pool import BLOCK_SIZE, MAX_WINDOW, POOL, TRENDING_ENTRIES_PER_SLOT
from coengage.retrieval.record_store import MAX_PROBE_COUNT, RECORD_FIELDS, RECORD_HEADER_SIZE, RING_PADDING, STORE

# `users` and `new_items` are record stores, and `hidden_new_items` is an ID set. `hidden_items` and `deleted_users`
# are bitmaps by index, which are read only if `hidden_count` or `deleted_count` points to a nonzero value.
LIVE_STATE = define_struct(
    *("pool", "users", "new_items", "hidden_new_items"),
    *("hidden_items", "hidden_count", "deleted_users", "deleted_count"),
)
# A user's record continues with the ID, `capacity` history entries (oldest first) and as many event identities.
USER = define_struct(
    *RECORD_FIELDS,
    "event_count",
    "max_timestamp",
    inferred_code=np.uint32,
    activity=np.int32,
    activity_period=np.int32,
    capacity=np.int16,
    entries_offset=np.int16,
)
USER_HEADER_SIZE = USER.itemsize
EVENT_COUNT_OFFSET = RECORD_HEADER_SIZE
MAX_LIVE_EVENTS = 1280
RETAINED_LIVE_EVENTS = 1024  # When a record with MAX_LIVE_EVENTS is full.

DEFAULT_LIVE_BYTES = 8 << 30
_RING_BYTES_PER_USER = 4096
_MIN_RING_BYTES = 512 << 20
_RING_BYTES_PER_BUCKET = 128
_MAX_DENSE_BYTES_PER_USER = 512  # Lookups then soon allocate every page of the users' hash table.


class LiveState:
    """Maps the live state. `address` is that of a LIVE_STATE, and `regions` has each region's bytes."""

    def __init__(
        self, files: ShardFiles, shard: int, slots: range, path: Path | None, pool_window: float, live_bytes: int
    ) -> None:
        user_boundaries = files.common["user_boundaries"].tolist()
        user_count = user_boundaries[shard + 1] - user_boundaries[shard]
        ring_limit = min(max(_RING_BYTES_PER_USER * user_count, _MIN_RING_BYTES), max(live_bytes // 2, 1 << 20))
        ring_bytes = 1 << (ring_limit.bit_length() - 1)
        stores = {  # name -> (ring capacity, bucket count, text offset)
            "users": (ring_bytes, ring_bytes // _RING_BYTES_PER_BUCKET, USER_HEADER_SIZE),
            "new_items": (min(ring_bytes // 4, 1 << 32), ring_bytes // _RING_BYTES_PER_BUCKET, RECORD_HEADER_SIZE),
        }
        first_stripe = slots[0] // SLOTS_PER_STRIPE
        stripe_count = slots[-1] // SLOTS_PER_STRIPE - first_stripe + 1
        block_count = min(max((1 << 18) // files.cluster_count, 8), 64)
        queue_bytes = BLOCK_SIZE * block_count * stripe_count * files.cluster_count
        pool_sizes = {
            "clock": 8,
            "words": queue_bytes,
            "owners": queue_bytes // 2,
            "first_level_words": BLOCK_SIZE * stripe_count * math.ceil(files.cluster_count / files.branch_count),
            "trending_words": 8 * TRENDING_ENTRIES_PER_SLOT * len(slots),
            "trending_owners": 4 * TRENDING_ENTRIES_PER_SLOT * len(slots),
        }
        directive_sizes = {
            "hidden_items": int(files.common["item_boundaries"][-1]) // 8 + 1,
            "hidden_count": 8,
            "hidden_new_items": ID_SET_BYTES,
            "deleted_users": user_boundaries[-1] // 8 + 1,
            "deleted_count": 8,
        }
        sizes = pool_sizes | directive_sizes
        for name, (capacity, bucket_count, _) in stores.items():
            sizes[f"{name}.head"] = 8
            sizes[f"{name}.buckets"] = 8 * (bucket_count + MAX_PROBE_COUNT)
            sizes[f"{name}.ring"] = capacity + RING_PADDING

        dense_sizes = {"words": queue_bytes // block_count}
        if user_count > sizes["users.buckets"] // _MAX_DENSE_BYTES_PER_USER:
            dense_sizes["users.buckets"] = sizes["users.buckets"]
        self.regions = _map_regions(sizes, path, dense_sizes)
        self._allocator = Allocator()
        pool = self._allocator.create_struct(
            POOL,
            window=min(math.ceil(pool_window), MAX_WINDOW),
            cluster_count=files.cluster_count,
            branch_count=files.branch_count,
            block_count=block_count,
            first_stripe=first_stripe,
            stripe_count=stripe_count,
            first_slot=slots[0],
            slot_count=len(slots),
            **{name: self.regions[name].ctypes.data for name in pool_sizes},
        )
        self.address = self._allocator.create_struct(
            LIVE_STATE,
            pool=pool,
            **{name: self._create_store(name, *shape) for name, shape in stores.items()},
            **{name: self.regions[name].ctypes.data for name in directive_sizes},
        )

    def _create_store(self, name: str, capacity: int, bucket_count: int, text_offset: int) -> int:
        addresses = {field: self.regions[f"{name}.{field}"].ctypes.data for field in ("head", "buckets", "ring")}
        return self._allocator.create_struct(
            STORE, capacity=capacity, bucket_mask=bucket_count - 1, text_offset=text_offset, **addresses
        )

    def get_counter(self, name: str) -> NDArray[np.int64]:
        return self.regions[name].view(np.int64)

    def read_bits(self, name: str, indexes: NDArray[np.uint32]) -> NDArray[np.bool_]:
        return (self.regions[name][indexes >> 3] >> (indexes & 7)) & 1 == 1


def _map_regions(sizes: dict[str, int], path: Path | None, dense_sizes: dict[str, int]) -> dict[str, NDArray[np.uint8]]:
    """Every request reads from the first `dense_sizes` bytes of the regions, which get huge pages if shared."""
    offsets = np.cumsum([0, *(size + -size % HUGE_PAGE_SIZE for size in sizes.values())]).tolist()
    if path is None:
        return {name: np.frombuffer(map_private_memory(size), np.uint8) for name, size in sizes.items()}
    with path.open("r+b") as file:
        if (previous_size := os.fstat(file.fileno()).st_size) not in (0, offsets[-1]):
            raise ValueError(f"live_path={path} was opened with other arguments")
        file.truncate(offsets[-1])
    memory = map_aligned_file(path, writable=True)
    if previous_size == 0:  # Later mappings get the file's huge pages without a request.
        for name, offset in zip(sizes, offsets, strict=False):
            allocate_huge_pages(memory[offset:][: round(dense_sizes.get(name, 0) / HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE])
    return {name: memory[offset:][:size] for (name, size), offset in zip(sizes.items(), offsets, strict=False)}


@compile_inline
def is_bit_set(bitmap: int, index: int) -> bool:
    return (load_u8(bitmap + (index >> 3)) >> (index & 7)) & 1 != 0


@compile_inline
def get_hash_cluster(pool: int, user_hash: int) -> int:
    return (user_hash & 0xFFFFFFFF) % view_struct(pool, POOL).cluster_count


@compile_inline
def get_home_cluster(pool: int, lookup_address: int) -> int:
    """Return a user's cluster: from the version, or else from a live item, or else by hash if the user is live."""
    lookup, cluster = view_struct(lookup_address, LOOKUP), get_code(lookup_address, 0)
    if cluster != NO_INDEX or lookup.record == 0:
        return cluster
    cluster = to_int64(view_struct(lookup.record, USER).inferred_code)
    return cluster if cluster != NO_INDEX else get_hash_cluster(pool, lookup.id_hash)


@compile_inline
def locate_identities(user_address: int) -> int:
    user = view_struct(user_address, USER)
    return user_address + user.entries_offset + ENTRY_SIZE * user.capacity

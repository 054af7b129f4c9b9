"""What a live state holds for impressions and dislikes. Without such event types, it holds nothing."""

import math
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from coengage.config.events import list_dislike_types
from coengage.core.manifest import Manifest
from coengage.index.dislikes import list_dislikes
from coengage.index.shard_files import ShardFiles
from coengage.jit.memory import map_aligned_file, map_private_memory
from coengage.jit.types import Array, Struct, UInt8, get_size
from coengage.live.feedback.fingerprints import FingerprintIndex, describe_index_layout
from coengage.live.feedback.lists import (
    BLOCK_CAPACITY,
    BYTES_PER_BLOCK,
    RING_OVERHEAD,
    FeedbackRing,
    create_feedback_ring,
)

_DISLIKE_SHARE = 1 / 8  # Of the memory for the events since the log cut.


class FeedbackOptions(NamedTuple):
    dislike_types: Sequence[str] = ()
    seen_durations: Mapping[str, float] = {}
    impression_path: Path | None = None  # Of the server's ring. Without one, the ring is in private memory.
    impression_bytes: int = 1 << 30  # Of a private ring.

    def get_live_dislike_bytes(self, ring_bytes: int) -> int:
        return max(int(_DISLIKE_SHARE * ring_bytes), BYTES_PER_BLOCK) if self.dislike_types else 0


NO_FEEDBACK = FeedbackOptions()


class Feedback(Struct):
    """A ring without blocks is unused. A user's impressions of type `n` are the list of the user's hash plus `n`."""

    index: FingerprintIndex
    impressions: FeedbackRing
    dislikes: FeedbackRing
    impression_type_count: int
    built_block_count: int  # Of `dislikes`.
    is_used: bool


def count_blocks(list_lengths: Any) -> int:
    return int(np.ceil(np.divide(list_lengths, BLOCK_CAPACITY)).sum())


def estimate_index_bytes(item_count: int) -> int:
    return sum(get_size(element) * length for element, _, length in describe_index_layout(item_count).values())


def estimate_feedback_bytes(manifest: Manifest) -> int:
    """Return the size of the tables that follow from the graph, on one server."""
    if not manifest.seen_durations and not list_dislike_types(manifest.event_weights):
        return 0
    dislike_bytes = BYTES_PER_BLOCK * math.ceil(manifest.dislike_block_count / manifest.shard_count)
    return estimate_index_bytes(manifest.item_count) + dislike_bytes


def _count_built_blocks(files: ShardFiles) -> int:
    return sum(count_blocks(dislikes.lengths) for dislikes in list_dislikes(files.files))


def describe_feedback_layout(
    files: ShardFiles, options: FeedbackOptions, ring_bytes: int
) -> dict[str, tuple[Any, int, int]]:
    """Return the regions, in the form of `map_live_state`."""
    layout = describe_index_layout(files.item_count) if options.dislike_types or options.seen_durations else {}
    if options.dislike_types:
        built_bytes = RING_OVERHEAD + BYTES_PER_BLOCK * _count_built_blocks(files)
        layout["dislikes"] = UInt8, built_bytes + options.get_live_dislike_bytes(ring_bytes), built_bytes
    return layout


def map_impressions(options: FeedbackOptions) -> Array[int]:
    if options.impression_path is None:
        return Array(UInt8, map_private_memory(options.impression_bytes))
    return Array(UInt8, map_aligned_file(options.impression_path, writable=True))


def create_feedback(files: ShardFiles, options: FeedbackOptions, arrays: Mapping[str, Array[Any]]) -> Feedback:
    """`arrays` has the regions of the layout, and with `seen_durations` the memory of the "impressions"."""
    rings = {
        name: create_feedback_ring(arrays[name].values) if name in arrays else FeedbackRing()
        for name in ("impressions", "dislikes")
    }
    if "fingerprint_tags" not in arrays:
        return Feedback(**rings)
    return Feedback(
        index=FingerprintIndex(directory=arrays["fingerprint_directory"], tags=arrays["fingerprint_tags"]),
        impression_type_count=len(options.seen_durations),
        built_block_count=_count_built_blocks(files),
        is_used=True,
        **rings,
    )


def measure_dislike_fill(feedback: Feedback) -> float:
    """Return the used share of the room for the dislikes since the log cut."""
    ring, built_count = feedback.dislikes, feedback.built_block_count
    return (ring.end.number - built_count) / (ring.block_count - built_count) if ring.block_count else 0.0

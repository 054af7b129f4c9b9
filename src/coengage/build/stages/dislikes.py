"""The stage that writes the serving files of dislikes. Only a configuration with a weight below 0 has it."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from coengage.build.executor import Executor, Store
from coengage.build.stages.aggregates import GraphEvents
from coengage.build.stages.lists import ShardFile
from coengage.core.ids import get_slots
from coengage.core.slots import SLOT_COUNT
from coengage.graph.event_sets import remove_future_copies
from coengage.graph.retention import mark_listed_types
from coengage.index.dislikes import Dislikes, encode_dislikes, get_item_fingerprints
from coengage.live.feedback.lists import MAX_LIST_LENGTH
from coengage.live.feedback.state import count_blocks


class DislikeInputs(NamedTuple):
    events: GraphEvents
    dislike_types: Sequence[str]
    partition_count: int
    shard_count: int


def write_dislikes(store: Store, inputs: DislikeInputs, partition: int) -> tuple[list[ShardFile], int]:
    """Return the files, and the blocks that they take in the servers' rings."""
    events = inputs.events.read_partition(store, partition, inputs.partition_count)
    events = remove_future_copies(events.select_entries(mark_listed_types(events, inputs.dislike_types)))
    users, items = events.entries.users, events.entries.items
    rows = np.flatnonzero(np.arange(len(users)) - users.searchsorted(users) < MAX_LIST_LENGTH)[::-1]
    user_hashes, fingerprints = (
        events.users.hashes[users[rows]],
        get_item_fingerprints(events.items.hashes[items[rows]]),
    )
    shards = get_slots(user_hashes).astype(np.int64) * inputs.shard_count // SLOT_COUNT
    files, block_count = [], 0
    for shard in np.unique(shards).tolist():
        hashes, lengths = np.unique(user_hashes[shards == shard], return_counts=True)
        dislikes = Dislikes(hashes[::-1].copy(), lengths[::-1].astype(np.uint32), fingerprints[shards == shard])
        arrays = encode_dislikes(dislikes)
        files.append(ShardFile(shard, len(hashes), store.write_arrays(f"user-dislikes/{partition}-{shard}", arrays)))
        block_count += count_blocks(lengths)
    return files, block_count


def build_dislikes(executor: Executor, inputs: DislikeInputs) -> tuple[list[ShardFile], int]:
    if not inputs.dislike_types:
        return [], 0
    results = executor.run_stage("dislikes", write_dislikes, inputs, inputs.partition_count)
    return [file for files, _ in results for file in files], sum(block_count for _, block_count in results)

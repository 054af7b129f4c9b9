"""The stripes of a merged segment are ordered by offset within a small multiple of their memory."""

import subprocess
import sys
import tracemalloc

import numpy as np
import pytest

from coengage.live import activity_order
from coengage.live.activities import KEYS_PER_ACTIVITY
from coengage.live.activity_log import ACTIVITY_BYTES, ActivityBlock
from coengage.live.writer import LiveWriter
from coengage.retrieval.shard import Shard
from tests.support.allocations import trace_allocations
from tests.support.serving_files import create_catalog_graph, write_graph

# A separate process, because tracemalloc doesn't count freed memory that the heap retains.
RESIDENT_MEMORY_SCRIPT = """
import numpy as np, psutil
from coengage.live.activities import KEYS_PER_ACTIVITY
from coengage.live.activity_log import ACTIVITY_BYTES, ActivityBlock
from coengage.live.activity_order import take_ordered_blocks
from coengage.core.heap import configure_allocators

def create_block(length):
    activities = np.ones(length * ACTIVITY_BYTES.itemsize, np.uint8).view(ACTIVITY_BYTES)
    return ActivityBlock(np.arange(length) // 400, np.ones((length, KEYS_PER_ACTIVITY), np.uint32), activities)

configure_allocators()
blocks, merged_blocks = [create_block(60_000) for _ in range(100)], []
resident_sizes = [psutil.Process().memory_info().rss]
for block in take_ordered_blocks(blocks, 1000):
    merged_blocks.append(ActivityBlock(*map(np.array, block)))
    resident_sizes.append(psutil.Process().memory_info().rss)
print(max(resident_sizes) - resident_sizes[0], sum(len(block.offsets) for block in merged_blocks))
"""


def create_block(generator, length, offset_count):
    keys = generator.integers(1000, size=(length, KEYS_PER_ACTIVITY), dtype=np.uint32)
    activities = np.ones(length * ACTIVITY_BYTES.itemsize, np.uint8).view(ACTIVITY_BYTES)
    return ActivityBlock(np.sort(generator.integers(offset_count, size=length)), keys, activities)


def list_rows(blocks):
    return [row for block in blocks for row in zip(block.offsets.tolist(), block.keys.tolist(), strict=True)]


@pytest.mark.parametrize("seed", range(50))
def test_order_is_that_of_a_stable_sort(seed, monkeypatch):
    monkeypatch.setattr(activity_order, "_SAMPLE_INTERVAL", 5)
    monkeypatch.setattr(activity_order, "_SAMPLES_PER_STEP", 2)
    generator = np.random.default_rng(seed)
    blocks = [create_block(generator, length, 20) for length in generator.integers(30, size=seed % 6)]
    expected, last_offset = sorted(list_rows(blocks), key=lambda row: row[0]), generator.integers(20)
    first_rows = list_rows(activity_order.take_ordered_blocks(blocks, last_offset))
    assert first_rows == [row for row in expected if row[0] <= last_offset]
    assert first_rows + list_rows(activity_order.take_ordered_blocks(blocks, 20)) == expected


def test_completing_a_large_segment_takes_less_than_twice_its_activities(tmp_path):
    writer = LiveWriter(Shard(write_graph(create_catalog_graph(), tmp_path), 0, tmp_path), {})
    with trace_allocations():
        writer.tables._pending_blocks += [create_block(np.random.default_rng(seed), 200_000, 500) for seed in range(16)]
        initial_size = tracemalloc.get_traced_memory()[0]
        writer.tables.complete_offset(500)
        assert tracemalloc.get_traced_memory()[1] < 1.5 * initial_size


def test_resident_memory_of_merging_many_blocks_stays_within_the_slack_of_a_small_server():
    added_bytes, row_count = map(int, subprocess.check_output([sys.executable, "-c", RESIDENT_MEMORY_SCRIPT]).split())
    assert row_count == 6_000_000
    assert added_bytes < 128 << 20

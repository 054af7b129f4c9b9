"""Writes the serving files of one shard with billions of items, without a log or a build.

IDs are consecutive integers of 10 digits. Every LIST_STRIDE-th item has a list, and only those items are in histories.
All entries are uniformly random, so no cache helps. The items' codes are zero, and are holes in the files.
"""

import math
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from coengage.config.events import EventsConfig
from coengage.config.ranking import RankingConfig
from coengage.core.array_file import encode_arrays
from coengage.core.cluster_counts import get_level_sizes
from coengage.core.files import describe_file
from coengage.core.ids import get_slots, hash_rows
from coengage.core.manifest import Manifest
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.graph.aggregation import Histories
from coengage.index import encoders
from coengage.index.formats import CODE_COUNT, FORMAT_VERSION

BUILD_ID = "synthetic"
FIRST_ID = 10**9
LIST_STRIDE, LIST_LENGTH, HISTORY_LENGTH, CLUSTER_LIST_LENGTH = 128, 48, 128, 200
_CHUNK_LENGTH = 1 << 22
_HOLE_SIZE = 1 << 20


def format_ids(numbers):
    return Rows.from_arrow(pa.array(numbers).cast(pa.string()))


def sort_by_hash(numbers):
    return numbers[np.argsort(hash_rows(format_ids(numbers), 0))]


def split_by_slot(numbers):
    slots = get_slots(hash_rows(format_ids(numbers), 0))
    return np.split(numbers[np.argsort(slots, kind="stable")], np.cumsum(np.bincount(slots, minlength=SLOT_COUNT))[:-1])


def write_sparse_file(directory, name, arrays):
    chunks = encode_arrays(arrays)
    with (directory / BUILD_ID / name).open("wb") as file:
        for chunk in chunks:
            if len(chunk) >= _HOLE_SIZE and not np.frombuffer(chunk, np.uint8).any():
                file.seek(len(chunk), os.SEEK_CUR)
            else:
                file.write(chunk)
        file.truncate()
        file.flush()
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return describe_file(f"{BUILD_ID}/{name}", chunks)


def generate_lists(generator, lengths, index_count):
    offsets = compute_offsets(lengths)
    positions = np.arange(offsets[-1]) - offsets[:-1].repeat(lengths)
    indexes = generator.integers(index_count, size=offsets[-1], dtype=np.uint32)
    return NeighborLists(offsets, indexes, (1 / (10 + positions)).astype(np.float32))


def write_item_lists(directory, item_count, pool):
    """Return the files, and the index and the entries of the last list. All parts but the last have equal lists."""
    part_length = LIST_STRIDE * math.ceil(item_count / LIST_STRIDE / SLOT_COUNT)
    *starts, last_start = range(0, item_count, part_length)

    def encode_part(start, length):
        lengths = np.where(np.arange(length) % LIST_STRIDE, 0, LIST_LENGTH)
        lists = generate_lists(np.random.default_rng(start), lengths, item_count)
        return encoders.encode_item_lists(start, lists, item_count), lists.indexes[-LIST_LENGTH:]

    arrays, _ = encode_part(0, part_length)
    last_arrays, last_entries = encode_part(last_start, item_count - last_start)
    parts = [arrays | {"item_lists.range": np.array([start, start + part_length])} for start in starts] + [last_arrays]
    files = pool.map(lambda row: write_sparse_file(directory, f"item-lists-{row}", parts[row]), range(len(parts)))
    return list(files), (item_count - 1) // LIST_STRIDE * LIST_STRIDE, last_entries


def write_item_ids(directory, item_count, pool, sampled_indexes):
    """Return the files, and the ID of each of `sampled_indexes`."""
    end, sampled_ids = FIRST_ID + item_count, {}
    chunks = list(
        pool.map(
            lambda start: split_by_slot(np.arange(start, min(start + _CHUNK_LENGTH, end), dtype=np.uint32)),
            range(FIRST_ID, end, _CHUNK_LENGTH),
        )
    )
    starts = compute_offsets([sum(len(chunk[slot]) for chunk in chunks) for slot in range(SLOT_COUNT)]).tolist()

    def write_slot(slot):
        numbers = sort_by_hash(np.concatenate([chunk[slot] for chunk in chunks]))
        for index in filter(range(*starts[slot : slot + 2]).__contains__, sampled_indexes):
            sampled_ids[index] = str(numbers[index - starts[slot]])
        zeros = np.zeros(len(numbers), np.uint32)
        arrays = encoders.encode_item_ids(starts[slot], format_ids(numbers), zeros, zeros)
        return write_sparse_file(directory, f"item-ids-{slot}", arrays)

    return list(pool.map(write_slot, range(SLOT_COUNT))), [sampled_ids[index] for index in sampled_indexes]


def write_users(directory, user_count, item_count, cluster_count, cut_time_ms, pool):
    parts = split_by_slot(np.arange(FIRST_ID, FIRST_ID + user_count, dtype=np.uint32))
    starts = compute_offsets(list(map(len, parts)))

    def write_slot(slot):
        generator, length = np.random.default_rng(slot), len(parts[slot])
        pair_count = HISTORY_LENGTH * length
        histories = Histories(
            HISTORY_LENGTH * np.arange(length + 1),
            LIST_STRIDE * generator.integers(item_count // LIST_STRIDE, size=pair_count, dtype=np.uint32),
            np.ones(pair_count, np.float32),
            cut_time_ms - 3_600_000 * (1 + np.arange(pair_count) % HISTORY_LENGTH),
            np.ones(pair_count, np.uint8),
        )
        codes = generator.integers(cluster_count, size=(length, CODE_COUNT), dtype=np.uint32)
        neighbors, rank_limit = (
            generate_lists(generator, np.full(length, 8), user_count),
            RankingConfig().seed_rank_limit,
        )
        arrays = encoders.encode_user_ids(starts[slot], format_ids(sort_by_hash(parts[slot])), codes)
        arrays |= encoders.encode_user_lists(starts[slot], histories, neighbors, user_count, 1.0, rank_limit)
        return write_sparse_file(directory, f"users-{slot}", arrays)

    return list(pool.map(write_slot, range(SLOT_COUNT)))


def write_version(directory, item_count, user_count, thread_count):
    """Return the manifest, the ID of the last item that has a list, and the IDs in that list."""
    (directory / BUILD_ID).mkdir(parents=True)
    generator, cut_time_ms = np.random.default_rng(0), time.time_ns() // 1_000_000
    parent_count, branch_count = get_level_sizes(user_count)
    cluster_count = parent_count * branch_count
    with ThreadPoolExecutor(thread_count) as pool:
        list_files, last_item, entries = write_item_lists(directory, item_count, pool)
        id_files, (item_id, *neighbor_ids) = write_item_ids(directory, item_count, pool, [last_item, *entries.tolist()])
        user_files = write_users(directory, user_count, item_count, cluster_count, cut_time_ms, pool)
    common = encoders.encode_common(
        user_boundaries=[0, user_count],
        item_boundaries=[0, item_count],
        cluster_count=cluster_count,
        branch_count=branch_count,
        popular=generate_lists(generator, [2000], item_count),
    )
    cluster_lists = generate_lists(generator, np.full(cluster_count, CLUSTER_LIST_LENGTH), item_count)
    common_file = write_sparse_file(
        directory, "common", common | encoders.encode_cluster_lists(0, cluster_lists, item_count)
    )
    manifest = Manifest(
        serving_format_version=FORMAT_VERSION,
        build_id=BUILD_ID,
        log_offset=0,
        cut_time_ms=cut_time_ms,
        event_count=HISTORY_LENGTH * user_count,
        event_checksum="0",
        user_count=user_count,
        item_count=item_count,
        event_weights=EventsConfig().weights,
        ranking=RankingConfig(),
        common_files=[common_file, *list_files, *id_files],
        shard_files=[user_files],
        export_files=[],
    )
    return manifest, item_id, neighbor_ids

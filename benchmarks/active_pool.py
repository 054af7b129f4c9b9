"""CPU time and memory of keeping the active pool, on a simulated clock, with one process per shard."""

import json
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from benchmarks.engine import END_TIME_MS, convert_to_logged
from coengage.core.ids import get_slots, hash_rows
from coengage.core.rows import Rows, compute_offsets
from coengage.graph.aggregation import Histories
from coengage.graph.lists import create_empty_lists
from coengage.index import encoders
from coengage.retrieval.engine import Engine
from coengage.retrieval.live_writer import LiveWriter
from coengage.retrieval.pool import BLOCK_LENGTH, EVICTED_FLAG
from tests.support.serving_files import Graph, write_file, write_graph

SHARD_COUNT = 16
CLUSTER_COUNT, BRANCH_COUNT = 250_000, 50
POLL_INTERVAL_MS = 200


def format_ids(numbers):
    return Rows.from_arrow(pa.array(numbers).cast(pa.string()))


def order_nodes(node_count):
    """Return the node numbers in index order, and the shard boundaries."""
    hashes = hash_rows(format_ids(np.arange(node_count)), 0)
    return np.argsort(hashes), compute_offsets(np.bincount(get_slots(hashes) // (256 // SHARD_COUNT)))


def write_common_files(directory, user_boundaries, item_count):
    """Return the manifest of a graph without edges, whose shards write their own user files."""
    items, item_boundaries = order_nodes(item_count)
    codes = (items % CLUSTER_COUNT).astype(np.uint32)
    files = {
        "item-ids": encoders.encode_item_ids(0, format_ids(items), codes, np.ones_like(codes)),
        "common": encoders.encode_common(
            user_boundaries=user_boundaries,
            item_boundaries=item_boundaries,
            cluster_count=CLUSTER_COUNT,
            branch_count=BRANCH_COUNT,
            popular=create_empty_lists(1),
            hot_items=codes[:0],
            hot_lists=create_empty_lists(0),
        ),
    }
    common_files = [write_file(directory, name, arrays) for name, arrays in files.items()]
    return write_graph(Graph([], {}), directory).model_copy(
        update={"item_count": item_count, "common_files": common_files}
    )


def create_engine(manifest, directory, shard, first_user, users):
    empty = create_empty_lists(len(users))
    codes, histories = (users[:, None] % CLUSTER_COUNT).astype(np.uint32), Histories(*empty, np.zeros(0, np.int64))
    user_file = write_file(
        directory, f"users-{shard}", encoders.encode_users(first_user, format_ids(users), codes, histories, empty)
    )
    manifest = manifest.model_copy(update={"shard_files": [[user_file]] * SHARD_COUNT})
    live_path = Path(f"/proc/self/fd/{os.memfd_create('live')}")
    engine = Engine(manifest, shard, directory, live_path)
    engine.warm()
    return engine, live_path


def measure_shard(manifest, directory, shard, first_user, users, active_count, event_rate, seconds):
    """Apply uniform events of a window of `active_count` users that slides over all `users`."""
    engine, live_path = create_engine(manifest, directory, shard, first_user, users)
    writer, generator, durations = LiveWriter(engine), np.random.default_rng(shard), []
    users, step_count, size = np.sort(users), seconds * 1000 // POLL_INTERVAL_MS, event_rate * POLL_INTERVAL_MS // 1000
    for step in range(step_count):
        now_ms, first_active = END_TIME_MS + step * POLL_INTERVAL_MS, (len(users) - active_count) * step // step_count
        columns = {
            "user_id": users[first_active + generator.integers(active_count, size=size)],
            # Zipf's law with exponent 0.8. About 5% of the events have an item that the graph lacks.
            "item_id": (1.3 * manifest.item_count * generator.random(size) ** 5).astype(np.int64),
            "event_type": pa.repeat("click", size).dictionary_encode(),
            "timestamp": now_ms - generator.integers(POLL_INTERVAL_MS, size=size),
        }
        events, start_time = convert_to_logged(pa.table(columns), step + 1, now_ms), time.thread_time()
        assert not list(writer.apply_events(events, now_ms))
        durations.append(time.thread_time() - start_time)
    headers = engine.shard.live_state.regions["words"].view(np.int64)[: CLUSTER_COUNT * BLOCK_LENGTH : BLOCK_LENGTH]
    return sum(durations), max(durations), live_path.stat().st_blocks * 512, np.count_nonzero(headers & EVICTED_FLAG)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--active-users", default=30_000_000)
@click.option("--turnover", default=2_000_000, help="Users who enter and leave the pool per minute.")
@click.option("--event-rate", default=463_000)
@click.option("--items", default=20_000_000)
@click.option("--minutes", default=16)
@click.option("--measured-shards", default=SHARD_COUNT, help="With fewer than 16, totals are extrapolated.")
def main(active_users, turnover, event_rate, items, minutes, measured_shards):
    users, boundaries = order_nodes(active_users + turnover * minutes)
    load = active_users // SHARD_COUNT, event_rate // SHARD_COUNT, 60 * minutes
    with (
        tempfile.TemporaryDirectory() as name,
        ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as pool,
    ):
        manifest = write_common_files(Path(name), boundaries, items)
        futures = [
            pool.submit(measure_shard, manifest, Path(name), shard, boundaries[shard], shard_users, *load)
            for shard, shard_users in enumerate(np.split(users, boundaries[1:])[:measured_shards])
        ]
        cpu_seconds, max_seconds, live_bytes, eviction_counts = np.array([future.result() for future in futures]).T
    result = {
        "cores": round(SHARD_COUNT * cpu_seconds.mean() / (60 * minutes), 2),
        "slowest_poll_ms": round(1000 * max_seconds.max(), 1),
        "live_gigabytes": round(SHARD_COUNT * live_bytes.mean() / 1e9, 1),
        "queues_that_evicted_active_users": int(eviction_counts.sum()),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()

"""One shard's part of the shared tables, at the size of a large graph, without files, a log or a network.

A sender applies skewed activities in simulated time, and a receiver applies its frames once for every other shard.
Each line has the CPU cores and bytes that one server needs. The tables' bytes are before compression.
The last line is a snapshot for a new subscriber.
"""

import contextlib
import json
import time
from collections import Counter
from types import SimpleNamespace

import click
import numpy as np
import psutil

from coengage.core.cluster_counts import get_level_sizes
from coengage.core.memory_division import LiveLimits
from coengage.core.rows import Rows
from coengage.core.slots import get_shard_slots
from coengage.evaluation.synthetic import Population
from coengage.index.encoded_ids import encode_ids
from coengage.jit.types import Array, UInt8, UInt32, get_dtype
from coengage.live.activities import FIRST_OF_PAIR, KEYS_PER_ACTIVITY, Activity
from coengage.live.feedback.state import NO_FEEDBACK
from coengage.live.frame_encoding import decode_frame, encode_frame
from coengage.live.frame_reader import FrameReader
from coengage.live.frame_writer import FrameWriter
from coengage.live.frames import intern_new_ids
from coengage.live.state import map_live_state
from coengage.live.table_writer import TableWriter
from coengage.roles.server.runtime.shared_memory import SharedFile

START_TIME, FRAMES_PER_SECOND = 1_800_000_000, 10
NEW_ITEM_SHARE, NEW_ITEM_COUNT = 0.05, 100_000
TABLE_NAMES = "pool", "first_level", "item_queues", "counters", "removed"


def create_tables(population, shard, shard_count, live_file):
    first_level_count, branch_count = get_level_sizes(population.user_count)
    files = SimpleNamespace(
        files=[],
        common={"user_boundaries": np.arange(shard_count + 1), "popular_items": np.zeros(0, np.uint32)},
        item_count=population.item_count,
        cluster_count=first_level_count * branch_count,
        branch_count=branch_count,
        get_item_counts=list,
    )
    live, _ = map_live_state(files, shard, live_file.path, 900, LiveLimits(256 << 20), NO_FEEDBACK)
    manifest = SimpleNamespace(shard_count=shard_count)
    (tables := TableWriter(SimpleNamespace(live=live, number=shard, manifest=manifest, files=files))).set_clock(
        1000 * START_TIME
    )
    return tables


def draw_activities(generator, population, tables, count, seconds, active_share):
    """The users are those of shard 0. Indexes follow a hash order."""
    shard_count, times = tables.shard.manifest.shard_count, np.full(count, 1000 * (START_TIME + seconds))
    users = (active_share * population.draw_active_users(generator, times)).astype(np.int64)
    users -= users % shard_count
    items = np.stack([population._draw_items(generator, users, times) for _ in range(KEYS_PER_ACTIVITY)], axis=1)
    keys = (items.astype(np.uint64) * 0x9E3779B97F4A7C15 >> 32) % population.item_count
    is_new = generator.random(keys.shape) < NEW_ITEM_SHARE
    keys[is_new] = population.item_count + NEW_ITEM_COUNT * generator.random(is_new.sum()) ** 6
    hashes = (users.astype(np.uint64) + 1) * 0x9E3779B97F4A7C15
    hashes = (hashes ^ hashes >> 32) * 0xBF58476D1CE4E5B9 >> 8
    activities = np.zeros(count, get_dtype(Activity))
    activities["user_hash"] = hashes | (hashes >> 40) % len(get_shard_slots(0, shard_count)) << 56
    activities["cluster"] = (hashes >> 20) % tables.shard.files.cluster_count
    activities["acknowledged_at"] = activities["event_time"] = START_TIME + seconds
    activities["number"] = tables.activity_count + np.arange(count)
    activities["flags"], activities["count_level"] = FIRST_OF_PAIR, 194
    activities["pool_level"] = np.minimum(8 + (hashes >> 8) % 128, 64)  # Half of the users have full influence.
    return Array(Activity, activities), Array(UInt32, keys.astype(np.uint32))


@contextlib.contextmanager
def count_time(totals, name):
    start_time = time.thread_time()
    yield
    totals[name] += time.thread_time() - start_time


def print_report(totals, seconds, **fields):
    memory = psutil.Process().memory_info()
    rates = {name: round(value / seconds, 3) for name, value in totals.items()}
    print(json.dumps(fields | rates | {"process_mib": memory.rss >> 20}), flush=True)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", "node_count", default=2_900_000_000)
@click.option("--shards", "shard_count", default=10)
@click.option("--rate", default=5_000_000, help="Events/s of the whole cluster.")
@click.option("--active-share", default=0.05, help="Of the users. The default is 45 million.")
@click.option("--seconds", "total_seconds", default=80)
@click.option("--report-seconds", default=20)
def main(node_count, shard_count, rate, active_share, total_seconds, report_seconds):
    population, generator, totals = Population(node_count), np.random.default_rng(0), Counter()
    with contextlib.closing(SharedFile("sender")) as first, contextlib.closing(SharedFile("receiver")) as second:
        sender, receiver = (
            create_tables(population, shard, shard_count, file) for shard, file in enumerate([first, second])
        )
        new_ids = encode_ids(Rows.from_buffers([b"new-item-%011d" % number for number in range(NEW_ITEM_COUNT)]))
        intern_new_ids(sender.shard.live.items, Array(UInt8, new_ids), Array.convert(UInt32, np.zeros(NEW_ITEM_COUNT)))
        frames = FrameWriter(sender)
        readers = [FrameReader(receiver, shard) for shard in range(shard_count) if shard != 1]
        for step in range(total_seconds * FRAMES_PER_SECOND):
            seconds, count = step // FRAMES_PER_SECOND, rate // shard_count // FRAMES_PER_SECOND
            receiver.set_clock(1000 * (START_TIME + seconds))
            writes = sender.list_writes(*draw_activities(generator, population, sender, count, seconds, active_share))
            for name, write in zip(("counters", "pool", "item_queues"), writes, strict=True):
                with count_time(totals, f"own_{name}_cores"):
                    write()
            with count_time(totals, "own_merge_cores"):
                sender.merge_counters()
            with count_time(totals, "sender_cores"):
                sections, _ = frames.collect_changes(step / FRAMES_PER_SECOND)
                message = encode_frame(frames.create_frame(step, sections))
            with count_time(totals, "receiver_cores"):
                for reader in readers:
                    reader.apply_frame(decode_frame(message))
            totals["received_mb"] += len(readers) * len(message) / 1e6
            for section in sections:
                totals[f"{TABLE_NAMES[section.table]}_mb"] += len(readers) * section.get_size() / 1e6
            if (step + 1) % (report_seconds * FRAMES_PER_SECOND) == 0:
                print_report(totals, report_seconds, time=seconds + 1)
                totals.clear()
        readers[0].start_generation()
        with count_time(totals, "sender_seconds"):
            messages = [encode_frame(frames.create_frame(0, [section], True)) for section in frames.generate_snapshot()]
        for message in messages:
            with count_time(totals, "receiver_seconds"):
                readers[0].apply_frame(frame := decode_frame(message), readers[0].generation)
            totals[f"{TABLE_NAMES[frame.sections[0].table]}_mb"] += len(message) / 1e6
        print_report(totals, 1, snapshot_sections=len(messages))


if __name__ == "__main__":
    main()

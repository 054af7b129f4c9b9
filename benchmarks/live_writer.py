"""One process applies skewed events to the live state of a synthetic version, without a log or a network.

Each line is one period's events. The times are wall nanoseconds per event, and `cpu_ns` is that of all threads.
"""

import contextlib
import json
import os
import tempfile
import time
from collections import Counter
from pathlib import Path

import click
import numpy as np
import psutil
import pyarrow as pa

from benchmarks.support.synthetic_version import FIRST_ID, write_version
from coengage.core.manifest import Manifest
from coengage.core.memory_division import LiveLimits
from coengage.events.schema import EVENT_SCHEMA, add_log_columns
from coengage.index.shard_files import compute_image_offsets
from coengage.jit.memory import allocate_huge_pages, map_aligned_file
from coengage.live.writer import LiveWriter
from coengage.retrieval.shard import Shard
from coengage.roles.server.runtime.shared_memory import SharedFile

NEW_USER_SHARE, NEW_ITEM_SHARE = 0.02, 0.05
ITEM_EXPONENT = 0.85


def generate_events(generator, manifest, count, time_ms):
    """Users are as skewed as in `coengage generate`, and items follow Zipf's law."""

    def format_ids(quantiles, size, new_share):
        numbers = (quantiles * size).astype(np.int64) * 15_485_863 % size
        is_new = generator.random(count) < new_share
        return pa.array(FIRST_ID + np.where(is_new, size + numbers % (size * new_share // 4), numbers).astype(np.int64))

    types = generator.choice(len(manifest.event_weights), count, p=[0.85, 0.1, 0.03, 0.02]).astype(np.int32)
    columns = {
        "user_id": format_ids(np.exp(-generator.gamma(3, size=count)), manifest.user_count, NEW_USER_SHARE),
        "item_id": format_ids(
            generator.random(count) ** (1 / (1 - ITEM_EXPONENT)), manifest.item_count, NEW_ITEM_SHARE
        ),
        "event_type": pa.DictionaryArray.from_arrays(types, list(manifest.event_weights)),
        "timestamp": time_ms - generator.integers(5000, size=count),
    }
    return pa.table(columns).cast(EVENT_SCHEMA)


def load_version(directory, item_count, user_count):
    if not (path := directory / "manifest.json").exists():
        path.write_text(write_version(directory, item_count, user_count, 4)[0].model_dump_json())
    return Manifest.model_validate_json(path.read_text())


def copy_to_image(files, directory, image):
    """Like a server's image, it has huge pages."""
    os.truncate(image.path, (offsets := compute_image_offsets(files))[-1])
    allocate_huge_pages(memory := map_aligned_file(image.path, writable=True))
    for file, offset in zip(files, offsets, strict=False):
        memory[offset:][: file.size] = np.fromfile(directory / file.name, np.uint8)


@contextlib.contextmanager
def count_time(times, name):
    start_time, start_cpu_time = time.monotonic_ns(), time.process_time_ns()
    yield
    times.update({f"{name}_ns": time.monotonic_ns() - start_time, "cpu_ns": time.process_time_ns() - start_cpu_time})


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--items", "item_count", default=20_000_000)
@click.option("--users", "user_count", default=2_000_000)
@click.option("--periods", "period_count", default=4)
@click.option("--events", "event_count", default=3_700_000, help="Per hour. The default is 1.85 per user.")
@click.option("--chunk-length", default=100_000)
@click.option("--threads", "thread_count", default=1)
@click.option("--live-mib", default=4096, help="The version's live memory. The ring takes half.")
@click.option("--directory", type=Path, help="Keeps the version for later runs of the same size.")
def main(item_count, user_count, period_count, event_count, chunk_length, thread_count, live_mib, directory):

    with tempfile.TemporaryDirectory() as name, contextlib.closing(SharedFile("live")) as live_file:
        manifest = load_version(directory := directory or Path(name), item_count, user_count)
        copy_to_image(manifest.get_serving_files(0), directory, image := SharedFile("image"))
        shard = Shard(manifest, 0, image.path, live_file.path, live_limits=LiveLimits(live_mib << 20))
        shard.touch_pages()
        writer, generator = LiveWriter(shard, {}), np.random.default_rng(0)
        for period in range(period_count):
            times, starts = Counter(), range(period * event_count, (period + 1) * event_count, chunk_length)
            for start in starts:
                writer.set_clock(now_ms := manifest.cut_time_ms + 3_600_000 * start // event_count)
                events = add_log_columns(generate_events(generator, manifest, chunk_length, now_ms), start + 1, now_ms)
                with count_time(times, "prepare"):
                    write = writer.prepare_events(events, now_ms, 0, thread_count)
                for step_name, step in write._asdict().items():
                    with count_time(times, step_name):
                        step()
                with count_time(times, "merge"):
                    writer.tables.merge_counters()
            report = {name: round(value / (len(starts) * chunk_length)) for name, value in times.items()}
            memory = psutil.Process().memory_info()
            report |= {
                "live_mib": live_file.get_allocated_size() >> 20,
                "private_mib": memory.rss - memory.shared >> 20,
            }
            print(json.dumps(report | {"needs_build": writer.fill_monitor.needs_build()}), flush=True)


if __name__ == "__main__":
    main()

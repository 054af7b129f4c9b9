"""CPU time of the request engine alone, all shards in one process, with skewed requests and live events."""

import json
import time
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from benchmarks.request_load import sample_users
from benchmarks.serving import EVENTS_PER_REQUEST
from coengage.build.local_build import build_locally
from coengage.config import Config
from coengage.core.array_file import map_arrays
from coengage.core.manifest import Manifest
from coengage.evaluation.synthetic import Population
from coengage.events.schema import EVENT_SCHEMA, LOGGED_EVENT_SCHEMA
from coengage.retrieval.engine import pack_requests
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import Envelope
from tests.support.serving_files import write_file

BUILT_SHARD_COUNT = 16
END_TIME_MS = 1_800_000_000_000
REQUESTS_PER_STEP = 6000
STEP_MS = 100


def load_graph(population, directory):
    path = directory / "manifest.json"
    if not path.exists():
        chunks = (population.generate_chunk(chunk, END_TIME_MS) for chunk in range(population.chunk_count))
        events = pa.concat_tables(chunk.cast(EVENT_SCHEMA) for chunk in chunks)
        manifest = build_locally(events, Config(), directory, shard_count=BUILT_SHARD_COUNT, cut_time_ms=END_TIME_MS)
        path.write_text(manifest.model_dump_json())
    return Manifest.model_validate_json(path.read_text())


def regroup_files(manifest, directory, shard_count, replicate_ids, hot_rows):
    """Return a manifest of the same graph with fewer shards, or without the replicated IDs or hot rows."""
    step = manifest.shard_count // shard_count
    shard_files, common_files = [[] for _ in range(shard_count)], []
    for shard, files in enumerate(manifest.shard_files):
        shard_files[shard // step] += files
    for file in manifest.common_files:
        arrays = map_arrays(directory / file.name)
        if "item_ids.shape" in arrays and not replicate_ids:
            shard_files[arrays["item_ids.shape"][1] * shard_count // 256].append(file)
        elif "cluster_shape" in arrays:
            arrays |= {name: arrays[name][::step] for name in ("user_boundaries", "item_boundaries")}
            if not hot_rows:
                arrays |= {"hot_items": arrays["hot_items"][:0], "hot_offsets": arrays["hot_offsets"][:1]}
            common_files.append(write_file(directory, "regrouped-common", arrays))
        else:
            common_files.append(file)
    return manifest.model_copy(update={"shard_files": shard_files, "common_files": common_files})


def convert_to_logged(events, offset, now_ms):
    constants = [pa.repeat(value, events.num_rows) for value in (offset, now_ms, False)]
    return pa.table([*events.cast(EVENT_SCHEMA).columns, *constants], schema=LOGGED_EVENT_SCHEMA)


def serve_batch(engines, front, records, now_ms):
    """Return the bytes that the batch sends between shards."""
    exchange = front.recommend_packed(records, {}, lambda: Envelope(1), now_ms, lambda responses: None)
    replies, byte_count = None, 0
    try:
        while True:
            messages = exchange.send(replies)
            replies = {shard: engines[shard].answer(message) for shard, message in messages.items()}
            byte_count += sum(map(len, [*messages.values(), *replies.values()]))
    except StopIteration:
        return byte_count


def measure_engine(local_engine, population, batch_size, seconds):
    """Simulate traffic, and return the medians of its second half. Requests are made in every fourth step."""
    step_count, samples = seconds * 1000 // STEP_MS, []
    for step in range(step_count):
        now_ms = END_TIME_MS + step * STEP_MS
        events = population.generate_live_events(int(REQUESTS_PER_STEP * EVENTS_PER_REQUEST), now_ms, STEP_MS, step)
        events = convert_to_logged(events, step + 1, now_ms)
        users = sample_users(population.user_count, REQUESTS_PER_STEP * (step % 4 == 0), step).tolist()
        records, _ = pack_requests([f"{population.user_prefix}{user}".encode() for user in users])
        start_time = time.thread_time()
        local_engine.apply_events(events, now_ms)
        middle_time, engines = time.thread_time(), local_engine.engines
        byte_count = sum(
            serve_batch(engines, engines[0], records[start : start + batch_size], now_ms // 4)
            for start in range(0, len(records), batch_size)
        )
        if users and step >= step_count // 2:
            request_seconds, event_seconds = time.thread_time() - middle_time, middle_time - start_time
            samples.append(
                [1e6 * request_seconds / len(users), 1e6 * event_seconds / len(events), byte_count / len(users)]
            )
    names = "request_microseconds", "event_microseconds", "shard_bytes_per_request"
    return dict(zip(names, np.median(samples, axis=0).round(2).tolist(), strict=True))


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--directory", type=Path, required=True, help="Holds the graph, which is built on first use.")
@click.option("--nodes", default=10_000_000)
@click.option("--shards", "shard_counts", default=[1, 8], multiple=True, help="A divisor of 16. Repeatable.")
@click.option("--batch-size", default=64)
@click.option("--seconds", default=20, help="Simulated time, at 60,000 requests/s.")
@click.option("--string-ids", is_flag=True)
@click.option("--replicate-ids/--no-replicate-ids", default=True)
@click.option("--hot-rows/--no-hot-rows", default=True)
def main(directory, nodes, shard_counts, batch_size, seconds, string_ids, replicate_ids, hot_rows):
    population = Population(nodes, string_ids=string_ids)
    manifest = load_graph(population, directory)
    for shard_count in shard_counts:
        local_engine = LocalEngine(regroup_files(manifest, directory, shard_count, replicate_ids, hot_rows), directory)
        for engine in local_engine.engines:
            engine.warm()
        print(
            json.dumps({"shards": shard_count} | measure_engine(local_engine, population, batch_size, seconds)),
            flush=True,
        )


if __name__ == "__main__":
    main()

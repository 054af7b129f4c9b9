"""CPU time of the request engine alone, all shards in one process, with skewed requests and live events."""

import json
import time
from collections import defaultdict
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from benchmarks.request_load import sample_users
from benchmarks.serving import EVENTS_PER_REQUEST
from coengage.build.local_build import build_locally
from coengage.config import Config, parse_config
from coengage.config.ranking import RankingConfig
from coengage.core.array_file import map_arrays
from coengage.core.manifest import Manifest
from coengage.core.rows import Rows
from coengage.evaluation.synthetic import Population
from coengage.events.schema import EVENT_SCHEMA, LOGGED_EVENT_SCHEMA
from coengage.jit.calls import get_machine_code
from coengage.jit.types import Array, UInt8
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.local_responses import rank_message
from coengage.retrieval.requests import Envelope
from coengage.retrieval.response_writer import write_responses
from coengage.retrieval.routing import pack_requests, route_requests
from coengage.retrieval.warmup import compile_kernels
from tests.support.serving_files import write_file

BUILT_SHARD_COUNT = 16
END_TIME_MS = 1_800_000_000_000
REQUESTS_PER_STEP = 6000
STEP_MS = 100


def load_graph(population, directory, config=None):
    path = directory / "manifest.json"
    if not path.exists():
        chunks = (population.generate_chunk(chunk, END_TIME_MS) for chunk in range(population.chunk_count))
        events = pa.concat_tables(chunk.cast(EVENT_SCHEMA) for chunk in chunks)
        manifest = build_locally(
            events, config or Config(), directory, shard_count=BUILT_SHARD_COUNT, cut_time_ms=END_TIME_MS
        )
        path.write_text(manifest.model_dump_json())
    return Manifest.model_validate_json(path.read_text())


def regroup_files(manifest, directory, shard_count):
    """Return a manifest of the same graph with fewer shards."""
    step = manifest.shard_count // shard_count
    shard_files, common_files = [[] for _ in range(shard_count)], []
    for shard, files in enumerate(manifest.shard_files):
        shard_files[shard // step] += files
    for file in manifest.common_files:
        if "cluster_shape" in (arrays := map_arrays(directory / file.name)):
            arrays["user_boundaries"] = arrays["user_boundaries"][::step]
            file = write_file(directory, f"common-{shard_count}", arrays)
        common_files.append(file)
    return manifest.model_copy(update={"shard_files": shard_files, "common_files": common_files})


def convert_to_logged(events, offset, now_ms):
    constants = [pa.repeat(value, events.num_rows) for value in (offset, now_ms, False)]
    return pa.table([*events.cast(EVENT_SCHEMA).columns, *constants], schema=LOGGED_EVENT_SCHEMA)


def serve_requests(local_engine, records, shards, batch_size):
    """Answer each of `records` on the server of its element of `shards`, and return the CPU time."""
    batches = []
    for engine in local_engine.engines:
        own_records = records[shards == engine.shard.number]
        batches += [
            (engine, own_records[start : start + batch_size]) for start in range(0, len(own_records), batch_size)
        ]
    arrays = [Array(UInt8, batch.view(np.uint8)) for _, batch in batches]
    envelope, (route, rank, write) = Envelope(1), map(get_machine_code, (route_requests, rank_message, write_responses))
    for engine in local_engine.engines:
        engine.set_local_envelope(envelope)
    start_time = time.thread_time()
    for (engine, batch), array in zip(batches, arrays, strict=True):
        steps = engine.local_steps
        route(steps.router, array, batch.itemsize, 0)
        if steps.router.own_count == len(batch):
            rank(steps, steps.message)
            write(steps.context, steps.batch, steps.writer)
        else:
            for group in engine.group_requests(batch):
                engine.respond(group, envelope)
    return time.thread_time() - start_time


def measure_engine(local_engine, population, batch_sizes, seconds, route):
    """Simulate traffic, and return the median microseconds of its second half. Every server applies every event."""
    step_count, samples = seconds * 1000 // STEP_MS, defaultdict(list)
    for step in range(step_count):
        now_ms = END_TIME_MS + step * STEP_MS
        events = population.generate_live_events(int(REQUESTS_PER_STEP * EVENTS_PER_REQUEST), now_ms, STEP_MS, step)
        events, start_time = convert_to_logged(events, step + 1, now_ms), time.thread_time()
        local_engine.apply_events(events, now_ms)
        if step >= step_count // 2:
            samples["event"].append((time.thread_time() - start_time) / len(events))
            users = sample_users(population.user_count, REQUESTS_PER_STEP, step).tolist()
            user_ids, batch_size = (
                [f"{population.user_prefix}{user}".encode() for user in users],
                batch_sizes[step % len(batch_sizes)],
            )
            shards = local_engine.engines[0].shard.find_shards(Rows.from_buffers(user_ids)) * route
            cpu_seconds = serve_requests(local_engine, pack_requests(user_ids, []), shards, batch_size)
            samples[f"request_in_batch_of_{batch_size}"].append(cpu_seconds / len(users))
    return {name: round(1e6 * np.median(values), 2) for name, values in sorted(samples.items())}


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--directory", type=Path, required=True, help="Holds the graph, which is built on first use.")
@click.option("--nodes", default=10_000_000)
@click.option("--shards", "shard_counts", default=[1, 8], multiple=True, help="A divisor of 16. Repeatable.")
@click.option("--batch-size", "batch_sizes", default=[1, 8, 64], multiple=True, help="Repeatable.")
@click.option("--seconds", default=10, help="Simulated time, at 60,000 requests/s.")
@click.option("--string-ids", is_flag=True)
@click.option("--route/--no-route", default=True, help="Whether a request arrives at its user's shard.")
@click.option("--replicated-memory", help="The build's serving.replicated_memory.")
@click.option("--ranking", default="{}", help='JSON that replaces served [ranking] values, such as {"fusion": {}}.')
def main(directory, nodes, shard_counts, batch_sizes, seconds, string_ids, route, replicated_memory, ranking):
    population = Population(nodes, string_ids=string_ids)
    manifest = load_graph(population, directory, parse_config({"serving": {"replicated_memory": replicated_memory}}))
    compile_kernels()
    for shard_count in shard_counts:
        local_engine = LocalEngine(regroup_files(manifest, directory, shard_count), directory)
        local_engine.set_ranking(RankingConfig(**manifest.ranking.model_dump() | json.loads(ranking)))
        for engine in local_engine.engines:
            engine.shard.touch_pages()
        result = measure_engine(local_engine, population, batch_sizes, seconds, route)
        print(json.dumps({"shards": shard_count} | result), flush=True)


if __name__ == "__main__":
    main()

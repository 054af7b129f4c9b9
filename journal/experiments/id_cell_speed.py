"""The CPU time of writing a response with 200 random IDs, and of looking up an ID, in tables with huge pages.

It uses only what commits f8073ac7 (text cells) and ff8e764a (binary cells) have in common, and synthetic_version.py.
Usage: python id_cell_speed.py ITEM_COUNT
"""

import json
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa

from benchmarks.support import synthetic_version
from coengage.core.rows import Rows
from coengage.index.encoded_ids import encode_ids
from coengage.index.shard_files import compute_image_offsets
from coengage.index.tables import Lookup, Table, find_nodes
from coengage.jit.compile import compile_kernel
from coengage.jit.memory import HUGE_PAGE_SIZE, allocate_array, allocate_huge_pages, map_aligned_file
from coengage.jit.types import Array, Bytes, UInt8, UInt32
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.local_responses import LocalSteps, respond_locally
from coengage.retrieval.requests import Envelope
from coengage.retrieval.response_writer import write_responses
from coengage.retrieval.routing import pack_requests

BATCH_SIZE, RESPONSE_COUNT, LOOKUP_COUNT = 8, 8000, 200_000


def scramble_numbers(numbers, factor=0x9E3779B97F4A7C15):
    return numbers.astype(np.uint64) * np.uint64(factor)


def format_symbols(symbols):
    return Rows(symbols.shape[1] * np.arange(len(symbols) + 1), symbols.ravel())


def format_uuids(numbers):
    data = np.stack([scramble_numbers(numbers), scramble_numbers(numbers, 0xBF58476D1CE4E5B9)], axis=1).view(np.uint8)
    digits = np.frombuffer(data.tobytes().hex().encode(), np.uint8).reshape(-1, 32)
    return format_symbols(np.ascontiguousarray(np.insert(digits, [8, 12, 16, 20], ord("-"), axis=1)))


def format_text(numbers):
    values = (scramble_numbers(numbers)[:, None] >> np.arange(9, 64, 5, dtype=np.uint64)).astype(np.uint8) & 31
    return format_symbols(np.frombuffer(b"abcdefghijklmnopqrstuvwxyzABCDEF", np.uint8)[values])


KINDS = {
    "10 digits": synthetic_version.format_ids,
    "64-bit": lambda numbers: Rows.from_arrow(pa.array(scramble_numbers(numbers)).cast(pa.string())),
    "11 letters": format_text,
    "uuid": format_uuids,
}


@compile_kernel(_nrt=False, cache=False)
def write_batches(steps: LocalSteps, keys: Array[UInt32]) -> None:
    while len(keys):
        for number in range(steps.batch.request_count):
            for row in range(200):
                steps.batch.requests[number].result_keys[row] = keys[row]
            keys = keys[200:]
        write_responses(steps.context, steps.batch, steps.writer)


@compile_kernel(_nrt=False, cache=False)
def find_ids(table: Table, ids: Bytes, lookups: Array[Lookup]) -> None:
    for _ in range(LOOKUP_COUNT // len(lookups)):
        ids = ids[find_nodes(table, ids, lookups) :]


def load_image(manifest, directory):
    offsets, descriptor = compute_image_offsets(files := manifest.get_serving_files(0)), os.memfd_create("image")
    os.ftruncate(descriptor, offsets[-1] + -offsets[-1] % HUGE_PAGE_SIZE)
    allocate_huge_pages(image := map_aligned_file(path := Path(f"/proc/self/fd/{descriptor}"), writable=True))
    for file, offset in zip(files, offsets, strict=False):
        image[offset : offset + file.size] = np.fromfile(directory / file.name, np.uint8)
    engine = LocalEngine(manifest, path).engines[0]
    os.close(descriptor)
    return engine


def measure_seconds(function, *arguments):
    start_time = time.thread_time()
    function(*arguments)
    return time.thread_time() - start_time


def measure_kind(format_ids, item_count):
    synthetic_version.format_ids, generator = format_ids, np.random.default_rng(0)
    with tempfile.TemporaryDirectory() as name:
        manifest, *_ = synthetic_version.write_version(Path(name), item_count, 10_000, 3)
        engine = load_image(manifest, Path(name))
    engine.shard.touch_pages()
    engine.set_local_envelope(Envelope(1))
    records = pack_requests([b"visitor"] * BATCH_SIZE, [])
    respond_locally(engine.local_steps, Array(UInt8, records.view(np.uint8)), records.itemsize)
    response_seconds, lookup_seconds = [], []
    for _ in range(40):  # Other processes only add time, so the minimum is reported.
        keys = Array(UInt32, generator.integers(item_count, size=200 * RESPONSE_COUNT, dtype=np.uint32))
        response_seconds.append(measure_seconds(write_batches, engine.local_steps, keys))
        numbers = synthetic_version.FIRST_ID + generator.integers(item_count, size=LOOKUP_COUNT, dtype=np.uint32)
        arguments = (
            engine.shard.graph.item_ids,
            Array(UInt8, encode_ids(format_ids(numbers))),
            allocate_array(Lookup, 64),
        )
        lookup_seconds.append(measure_seconds(find_ids, *arguments))
    id_bytes = sum(file.size for file in manifest.common_files if "item-ids" in file.name)
    return {
        "bytes": round(id_bytes / item_count, 1),
        "response_us": round(1e6 * min(response_seconds) / RESPONSE_COUNT, 2),
        "lookup_ns": round(1e9 * min(lookup_seconds) / LOOKUP_COUNT),
    }


print(json.dumps({kind: measure_kind(format_ids, int(sys.argv[1])) for kind, format_ids in KINDS.items()}))

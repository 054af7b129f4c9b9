"""Size and CPU of the candidate encodings of one slot's block in a merged segment of 5M events."""

import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.support.ingest_workload import generate_batch
from coengage.core.ids import get_slots, hash_ids

DELTA, SPLIT = "DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"


def generate_block(row_count=5_000_000, events_per_commit=4300):
    events = generate_batch(np.random.default_rng(0), row_count)
    commits = np.arange(row_count) // events_per_commit
    columns = dict(zip(events.column_names, events.columns, strict=True)) | {
        "event_type": events["event_type"].chunk(0).indices,
        "timestamp": events["timestamp"].to_numpy() + commits * 9,
        "offset": commits,
        "acknowledged_at": commits * 9,
    }
    return pa.table(columns).filter(get_slots(hash_ids(events["user_id"])) == 0)


def create_parquet_codec(timestamp_encoding=None, user_encoding="DELTA_LENGTH_BYTE_ARRAY", level=1):
    encodings = {"user_id": user_encoding, "item_id": "DELTA_LENGTH_BYTE_ARRAY", "timestamp": timestamp_encoding}
    encodings |= {"offset": DELTA, "acknowledged_at": DELTA}
    options = {"use_dictionary": ["event_type"], "column_encoding": encodings} if timestamp_encoding else {}

    def write_block(block, sink):
        rows = block.sort_by("user_id") if user_encoding == "DELTA_BYTE_ARRAY" else block
        pq.write_table(rows, sink, compression="zstd", compression_level=level, write_statistics=False, **options)

    return write_block, lambda buffer: pq.ParquetFile(pa.BufferReader(buffer)).read(use_threads=False)


def create_arrow_codec(compression):
    def write_block(block, sink):
        options = pa.ipc.IpcWriteOptions(compression=compression, use_threads=False)
        with pa.ipc.new_stream(sink, block.schema, options=options) as writer:
            writer.write_table(block)

    return write_block, lambda buffer: pa.ipc.open_stream(buffer).read_all()


def main(repeat_count=30):
    block = generate_block()
    codecs = {
        "Arrow": create_arrow_codec(None),
        "Arrow, zstd": create_arrow_codec("zstd"),
        "Parquet defaults": create_parquet_codec(),
        "Parquet, delta timestamps": create_parquet_codec(DELTA),
        "Parquet, split timestamps": create_parquet_codec(SPLIT),
        "The same at zstd level 9": create_parquet_codec(SPLIT, level=9),
        "The same sorted by user": create_parquet_codec(SPLIT, "DELTA_BYTE_ARRAY"),
    }
    for name, (write_block, read_block) in codecs.items():
        seconds = np.zeros(2)
        for _ in range(repeat_count):
            start_time = time.process_time()
            write_block(block, sink := pa.BufferOutputStream())
            write_time = time.process_time()
            read_block(buffer := sink.getvalue())
            seconds += [write_time - start_time, time.process_time() - write_time]
        write_ns, read_ns = seconds * 1e9 / repeat_count / len(block)
        print(f"| {name} | {len(buffer) / len(block):.1f} | {write_ns:.0f} | {read_ns:.0f} |")


if __name__ == "__main__":
    main()

"""Events per CPU-second from request body to encoded segment, on one core, without the JSON kernel."""

import time

import numpy as np

from benchmarks.support.ingest_workload import EVENT_TYPES, MEDIA_TYPES, encode_body, generate_batch
from coengage.events.decoding import decode_events
from coengage.events.schema import concatenate_events
from coengage.log.format.records import add_slots
from coengage.log.write.committer import encode_segment

BATCHES_PER_SEGMENT = {1: 500, 100: 100, 1000: 20, 10_000: 5}  # By batch size.


def measure_rate(bodies: list[bytes], media_type: str) -> float:
    start_time, row_count = time.process_time(), 0
    while time.process_time() - start_time < 0.3:
        tables = [decode_events(body, media_type, EVENT_TYPES, 0) for body in bodies]
        rows = add_slots(concatenate_events(tables).combine_chunks())
        row_count += encode_segment(rows, configured_types=EVENT_TYPES).segment.row_count
    return row_count / (time.process_time() - start_time)


def main() -> None:
    generator = np.random.default_rng()
    for format_name, media_type in MEDIA_TYPES.items():
        for batch_size, batch_count in BATCHES_PER_SEGMENT.items():
            bodies = [encode_body(generate_batch(generator, batch_size), format_name) for _ in range(batch_count)]
            _, *rates = [measure_rate(bodies, media_type) for _ in range(4)]
            print(f"{format_name:6} {batch_size=:<6} {min(rates):>11,.0f} to {max(rates):>11,.0f} events/s")


if __name__ == "__main__":
    main()

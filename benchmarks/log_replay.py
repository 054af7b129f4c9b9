"""Events per second that one server of 16 shards replays from merged segments, without the network."""

import asyncio
import tempfile
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import click
import numpy as np
import pyarrow as pa

from benchmarks.active_pool import SHARD_COUNT, create_engine, order_nodes, write_common_files
from coengage.core.clock import SteadyClock, read_clock
from coengage.core.slots import SLOT_COUNT, get_shard_slots
from coengage.events.schema import EVENT_SCHEMA, LOGGED_EVENT_SCHEMA
from coengage.events.timestamps import get_time_ms
from coengage.log.catalog import Catalog
from coengage.log.reader import SegmentReader
from coengage.log.segment import Segment, describe_blocks, encode_blocks
from coengage.log.tail.commit_times import PollHistory
from coengage.log.tail.poller import Poll
from coengage.log.tail.tailer import Subscription
from coengage.log.tail.tombstone_cache import TombstoneCache
from coengage.log.write.writer import combine_batches
from coengage.roles.server.pacing import Pacer
from coengage.roles.server.versions.live_feed import LiveFeed
from tests.support.event_log import run_in_background

SLOTS = get_shard_slots(0, SHARD_COUNT)
SEGMENT_SECONDS, COMMITS_PER_SECOND = 12, 20


def generate_segment(generator, users, item_count, event_rate, first_offset, start_time_ms):
    """Return a merged segment with only this shard's blocks, and its content."""
    size, commit_count = event_rate * SEGMENT_SECONDS // SHARD_COUNT, SEGMENT_SECONDS * COMMITS_PER_SECOND
    commits = np.arange(size) * commit_count // size
    times_ms = start_time_ms + commits * 1000 // COMMITS_PER_SECOND
    columns = {
        "user_id": generator.choice(users, size),
        "item_id": (1.3 * item_count * generator.random(size) ** 5).astype(np.int64),
        "event_type": pa.repeat("click", size).dictionary_encode(),
        "timestamp": times_ms - generator.integers(200, size=size),
    }
    events = pa.table(columns).cast(EVENT_SCHEMA).columns
    logged = pa.table([*events, first_offset + commits, times_ms, np.zeros(size, bool)], schema=LOGGED_EVENT_SCHEMA)
    blocks = encode_blocks(combine_batches([logged]), ("click",), range(SLOT_COUNT), 1)
    sizes, offsets = (size, 30 * size * SHARD_COUNT), (first_offset, first_offset + commit_count - 1)
    fields = describe_blocks(f"merged/{first_offset}", blocks)
    return Segment(*fields, ("click",), False, True, *sizes, int(times_ms[-1]), *offsets), b"".join(blocks)


async def replay_segments(engine, segments):
    ranges = {(segment.name, 0, segment.size): memoryview(content) for segment, content in segments.items()}
    poll = Poll(read_clock(), 0, Catalog(max(segment.last_offset for segment in segments), list(segments)))
    clock = Mock(read_time=AsyncMock(return_value=Mock(expiry_ms=get_time_ms())), get_time_ms=get_time_ms)
    reader = SegmentReader(None, [""], SLOTS, ranges)
    subscription = Subscription(
        lambda _: asyncio.sleep(0, poll),
        reader,
        reader,
        TombstoneCache(None, reader),
        0,
        PollHistory(900, clock, SteadyClock.start()),
    )
    feed = LiveFeed(Mock(engine=engine), None, clock, Pacer(lambda: 0, process_count=1, refresh_interval=3600))
    async with run_in_background(subscription.run(feed.apply_chunk)):
        await subscription.caught_up.wait()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--users", default=32_500_000)
@click.option("--items", default=17_500_000)
@click.option("--event-rate", default=463_000)
@click.option("--minutes", default=15, help="The events of the last third are newer than the graph.")
@click.option("--runs", default=3)
def main(users, items, event_rate, minutes, runs):
    ordered_users, boundaries = order_nodes(users)
    shard_users, generator = ordered_users[: boundaries[1]], np.random.default_rng()
    start_time_ms = get_time_ms() - 60_000 * minutes
    segments = dict(
        generate_segment(
            generator, shard_users, items, event_rate, 1 + second * COMMITS_PER_SECOND, start_time_ms + 1000 * second
        )
        for second in range(0, 60 * minutes, SEGMENT_SECONDS)
    )
    event_count = sum(segment.row_count for segment in segments)
    with tempfile.TemporaryDirectory() as name:
        manifest = write_common_files(Path(name), boundaries, items)
        manifest = manifest.model_copy(update={"log_offset": 40 * minutes * COMMITS_PER_SECOND})
        for _ in range(runs):
            engine, _ = create_engine(manifest, Path(name), 0, 0, shard_users)
            start_time, start_cpu_time = time.monotonic(), time.process_time()
            asyncio.run(replay_segments(engine, segments))
            rate, cpu_seconds = event_count / (time.monotonic() - start_time), time.process_time() - start_cpu_time
            print(f"{rate:.0f} events/s, {cpu_seconds / event_count * 1e6:.2f} CPU-µs per event", flush=True)


if __name__ == "__main__":
    main()

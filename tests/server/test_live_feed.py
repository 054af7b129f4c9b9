import asyncio
import itertools
from unittest.mock import Mock

import pytest

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.log.tail.tailer import LogChunk
from coengage.retrieval.local_engine import LocalEngine
from coengage.roles.server.versions import live_feed
from tests.support.live_events import NOW_MS, create_deletions, create_events
from tests.support.serving_files import generate_graph, write_graph

GRAPH = generate_graph(0, 20, 200)
USERS = [f"new-{index}" for index in range(20)]


class UnreliablePeers:
    """Every third read fails."""

    def __init__(self, engines):
        self.engines, self.versions = engines, []

    async def read_shards(self, version, kind, messages):
        self.versions.append(version)
        if len(self.versions) % 3 == 1:
            raise UnavailableError("injected failure")
        return {shard: self.engines[shard].answer(message) for shard, message in messages.items()}, False


@pytest.fixture
def create_engine(tmp_path, monkeypatch):
    monkeypatch.setattr(live_feed, "_MAX_INLINE_EVENTS", len(USERS))
    monkeypatch.setattr(live_feed, "_RETRY_DELAY", 0.01)
    manifest = write_graph(GRAPH, tmp_path, 2, replicate_ids=False)
    return lambda: LocalEngine(manifest, tmp_path)


def create_feed(engine, peers, thread_count=2, is_busy=False):
    pacer = Mock(choose_thread_count=lambda: thread_count, is_busy=lambda: is_busy)
    return live_feed.LiveFeed(Mock(engine=engine, version=1), peers, Mock(get_time_ms=lambda: NOW_MS), pacer)


def create_chunk(items):
    return LogChunk(events=create_events(itertools.product(USERS, items)))


async def test_overlapping_chunks_are_applied_in_order(create_engine):
    actual, expected, peers = create_engine(), create_engine(), UnreliablePeers(create_engine().engines)
    chunks = [create_chunk(GRAPH.items[3 * index :][: 3 - index % 3]) for index in range(11)]
    chunks.insert(8, LogChunk(deletions=create_deletions(USERS[:5])))
    for engine in expected.engines:
        writer = live_feed.LiveWriter(engine)
        for chunk in chunks:
            expected.run(writer.apply_deletions(chunk.deletions))
            expected.run(writer.apply_events(chunk.events, NOW_MS))
    for engine in actual.engines:
        feed = create_feed(engine, peers)
        for chunk in [*chunks, LogChunk(read_at=read_clock())]:
            await feed.apply_chunk(chunk)
    requests = [user.encode() for user in USERS]
    assert actual.recommend(requests, NOW_MS) == expected.recommend(requests, NOW_MS)


@pytest.mark.parametrize("options", [{"thread_count": 1}, {"is_busy": True}])
async def test_chunks_do_not_overlap_on_a_small_or_busy_server(create_engine, options):
    peers = UnreliablePeers(create_engine().engines)
    await create_feed(create_engine().engines[0], peers, **options).apply_chunk(create_chunk(GRAPH.items))
    assert peers.versions == [1, 1]


async def test_paused_feed_retries_only_after_resuming_with_the_new_version(create_engine):
    peers = UnreliablePeers(create_engine().engines)
    feed = create_feed(create_engine().engines[0], peers)
    await feed.apply_chunk(create_chunk(GRAPH.items))
    feed.pause()
    completion = asyncio.create_task(feed.apply_chunk(LogChunk(read_at=read_clock())))
    while not peers.versions:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.1)
    assert not completion.done()
    feed.resume(3)
    await completion
    assert peers.versions == [1, 3]

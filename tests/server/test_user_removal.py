"""Deletions and unknown event types in the feeds of several servers, across failovers, restarts and rollbacks."""

import asyncio
import dataclasses
import json
import random
import threading

import pytest

from coengage.config.ranking import RankingConfig
from coengage.core.clock import read_clock
from coengage.core.slots import compute_slot
from coengage.log.tail.subscription import LogChunk
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I, Request
from tests.server import test_live_feed
from tests.server.test_live_feed import SECOND_SHARD_USERS, USERS, create_chunk
from tests.support.live_events import NOW_MS, create_deletions, create_events, create_hides
from tests.support.retrieval_reference import ReferenceEngine, get_queue_position
from tests.support.serving_files import Graph, write_graph
from tests.support.waiting import wait_until_async

cluster = test_live_feed.cluster
RANKING = RankingConfig(trending_min_users=1)
ITEM_IDS = [f"item-{number}" for number in range(40)]


def set_graph(cluster, graph):
    cluster.manifest = write_graph(graph, cluster.directory, 2, build_id="removal", ranking=RANKING)
    cluster.engine = LocalEngine(cluster.manifest, cluster.directory)


def create_graph(histories):
    popular = {item_id: 1 / (10 + row) for row, item_id in enumerate(ITEM_IDS)}
    histories = {user_id: [(item_id, 1, 0) for item_id in items] for user_id, items in histories.items()}
    return Graph(ITEM_IDS, histories, popular=popular, item_codes={item: row % 6 for row, item in enumerate(ITEM_IDS)})


def get_response(server, **options):
    server.loaded.engine.expire_trending()
    return server.recommend(**options)


class Simulation:
    """A log, and two replicas of each of two shards that read it as the tailer does."""

    def __init__(self, cluster, generator):
        self.cluster, self.generator = cluster, generator
        self.user_ids = [f"user-{number}" for number in range(60)]
        self.graph = create_graph({user_id: generator.sample(ITEM_IDS, 2) for user_id in self.user_ids[:30]})
        self.offset, self.events, self.deletions = 1, [], []
        self.read_offsets, self.senders = {}, {}  # By server, and by shard.
        set_graph(cluster, self.graph)

    async def start_server(self, shard):
        server = await self.cluster.start_server(shard)
        server.get_addresses = lambda _, peer: [f"127.0.0.1:{self.senders[peer].http.port}"] if self.senders else []
        self.read_offsets[server] = 0
        return server

    def append_events(self):
        self.offset += 1
        for user_id in self.generator.sample(self.user_ids, 12):
            for row in range(3):
                item_id = self.generator.choice(
                    [*ITEM_IDS[:4], self.generator.choice(ITEM_IDS), "new", f"own-{user_id}"]
                )
                timestamp = NOW_MS - 1000 * self.generator.randrange(600) - row
                self.events.append(
                    {"user_id": user_id, "item_id": item_id, "offset": self.offset, "timestamp": timestamp}
                )

    def append_deletions(self):
        self.offset += 1
        self.deletions += [(user_id, self.offset) for user_id in self.generator.sample(self.user_ids[::2], 5)]

    def list_surviving_events(self):
        offsets = dict(self.deletions)
        return [event for event in self.events if event["offset"] > offsets.get(event["user_id"], 0)]

    async def read_log(self, server, end):
        """Like a catch-up, this omits the events of users whose deletion follows `end`."""
        start, self.read_offsets[server] = self.read_offsets[server], end
        deletions = [create_deletions([user_id], offset) for user_id, offset in self.deletions if start < offset <= end]
        events = create_events([event for event in self.list_surviving_events() if start < event["offset"] <= end])
        await server.apply_log([*(LogChunk(deletions=table) for table in deletions), LogChunk(events=events)], end)

    async def resume_server(self, server):
        server.feed.resume(1)
        await self.read_log(server, self.read_offsets[server])

    async def wait_for_frames(self):
        async def has_all_frames():
            for server in self.read_offsets.keys() - self.senders.values():
                for subscriber in list(sender.subscribers if (sender := server.feed.exchange._sender) else ()):
                    subscriber.transport.abort()
            return all(
                stream.applied_offset >= self.read_offsets[self.senders[stream.shard]]
                for server in self.read_offsets
                for stream in server.feed.exchange._streams
                if server.feed._is_active.is_set() and self.senders[stream.shard].feed._is_active.is_set()
            )

        await wait_until_async(has_all_frames, "the senders' frames")

    async def run_step(self):
        generator = self.generator
        server = generator.choice(list(self.read_offsets))
        shard, is_active = server.loaded.shard, server.feed._is_active.is_set()
        action = generator.choice(
            ["events", "events", "delete", "merge", "restart", "failover", "standby", *["read"] * 5]
        )
        if action == "events":
            self.append_events()
        elif action == "delete":
            self.append_deletions()
        elif action == "merge":
            self.deletions = sorted(dict(self.deletions).items(), key=lambda deletion: deletion[1])
        elif not is_active:
            await self.resume_server(server)
        elif action == "standby":
            server.feed.pause()
        elif action == "read":
            await self.read_log(server, max(self.read_offsets[server], self.offset - generator.randrange(3), 1))
        else:
            if action == "restart":
                await server.feed.close()
                del self.read_offsets[server]
                server = await self.start_server(shard)
            self.senders[shard] = server
        await self.wait_for_frames()


@pytest.mark.parametrize("seed", range(6))
async def test_responses_equal_those_of_a_log_without_the_deleted_users(cluster, seed):
    simulation = Simulation(cluster, random.Random(seed))
    simulation.senders = {shard: await simulation.start_server(shard) for shard in (0, 1, 0, 1)}
    for _ in range(120):
        await simulation.run_step()
    for server in simulation.read_offsets:
        if not server.feed._is_active.is_set():
            server.feed.resume(1)
        await simulation.read_log(server, simulation.offset)

    graph, events = simulation.graph, simulation.list_surviving_events()
    histories = {
        user_id: rows for user_id, rows in graph.histories.items() if user_id not in dict(simulation.deletions)
    }
    manifest = write_graph(
        dataclasses.replace(graph, histories=histories), cluster.directory, build_id="reference", ranking=RANKING
    )
    reference, live_items = ReferenceEngine(manifest, cluster.directory), {event["item_id"] for event in events}
    reference.apply_events(create_events(events), NOW_MS)
    old_items, remaining_items = (
        {row[0] for rows in table.values() for row in rows} for table in (graph.histories, histories)
    )
    reference.hide_items(old_items - remaining_items - live_items)
    for _ in range(2):  # A shard answers another's deletions with its next frame.
        for server in simulation.read_offsets:
            await server.wait_for_streams(simulation.offset)
        simulation.offset += 1
        for server in simulation.read_offsets:
            await simulation.read_log(server, simulation.offset)
    user_items = {user_id: {row[0] for row in histories.get(user_id, [])} for user_id in simulation.user_ids}
    for event in events:
        user_items[event["user_id"]].add(event["item_id"])
    # A deleted user may have replaced the entries at these positions (journal-32). All others must remain.
    positions = {get_queue_position(user_id, role) for user_id, _ in simulation.deletions for role in range(3)}
    kept_pairs = {cell[1:3] for (_, position), cell in reference.queue_cells.items() if position not in positions}
    assert kept_pairs
    for server in simulation.read_offsets:
        await server.wait_for_streams(simulation.offset)
        response = get_response(server, sources=FALLBACK)
        assert not response["pool_degraded"]
        reference.check_response(Request(sources=FALLBACK), json.dumps(response), NOW_MS)
        for seed_id, item_id in kept_pairs:
            assert item_id in get_response(server, seed_items=[seed_id.encode()], sources=U2I2I)["items"]
        for item_id in ITEM_IDS[:8]:
            neighbors = set().union(*(items for items in user_items.values() if item_id in items))
            for source, expected in (U2I2I, neighbors), (U2U2I, live_items):
                assert set(get_response(server, seed_items=[item_id.encode()], sources=source)["items"]) <= expected
    for item_id in ITEM_IDS[:8]:  # These two copy each other's words.
        first, second = (get_response(server, seed_items=[item_id.encode()]) for server in simulation.senders.values())
        assert first == second


async def test_change_to_a_replica_that_loaded_after_a_deletion_sets_no_flag(cluster):
    """In a swap, the first replica unloads although nothing has failed. Only it has applied the deleted users."""
    first, receiver, users = await cluster.start_server(1), await cluster.start_server(0), SECOND_SHARD_USERS[:30]
    await first.apply_log([create_chunk(["trend"], 1, users), create_chunk(["private"], 1, users[10:])], 1)
    await receiver.wait_for_streams(1)
    assert "private" in get_response(receiver)["items"]
    await first.feed.close()
    second = await cluster.start_server(1)
    await second.apply_log(
        [LogChunk(deletions=create_deletions(users[10:], 2)), create_chunk(["trend"], 1, users[:10])], 2
    )

    async def has_changed_replica():
        assert not get_response(receiver)["pool_degraded"]
        return receiver.feed.exchange._streams[0].applied_offset == 2

    await wait_until_async(has_changed_replica, "the second replica's snapshot")
    for options in {}, {"seed_items": [b"trend"]}:
        assert get_response(receiver, **options) == get_response(second, **options)
    assert "private" not in get_response(receiver)["items"]


async def test_item_stays_while_another_shard_has_a_live_user(cluster):
    """That shard's counter part of the item is lost, and it has no deletion of its own."""
    deleted_user, live_user = next(user for user in USERS if user not in SECOND_SHARD_USERS), SECOND_SHARD_USERS[0]
    set_graph(cluster, create_graph({deleted_user: ITEM_IDS[:2]}))
    first, second = servers = await cluster.start_server(0), await cluster.start_server(1)
    await second.apply_log([create_chunk(ITEM_IDS[:1], 1, [live_user])], 1)
    second.feed._writer.tables.counter_parts.parts.values["generation"] = 0
    for offset, user_id, expected in (2, deleted_user, ITEM_IDS[:1]), (3, live_user, []):

        async def has_expected_items(offset=offset, expected=expected):
            for server in servers:
                await server.wait_for_streams(offset)
            return all(
                [item for item in get_response(server)["items"] if item in ITEM_IDS[:2]] == expected
                for server in servers
            )

        for server in first, second:
            await server.apply_log([LogChunk(deletions=create_deletions([user_id], offset))], offset)
        await wait_until_async(has_expected_items, "the other shard's word")


async def test_type_that_a_sender_lacks_sets_the_flag_until_it_has_restarted(cluster):
    first, receiver = await cluster.start_server(1), await cluster.start_server(0)
    events = [(SECOND_SHARD_USERS[0], "related"), *((user_id, "saved") for user_id in SECOND_SHARD_USERS[:30])]
    chunk = LogChunk(events=create_events(events, offset=1, event_type="save"))
    await first.apply_log([chunk], 1)
    await receiver.wait_for_streams(1)
    assert get_response(first)["pool_degraded"] and get_response(receiver)["pool_degraded"]
    await first.feed.close()
    cluster.event_weights = cluster.event_weights | {"save": 4}
    await (await cluster.start_server(1)).apply_log([chunk], 1)

    async def get_complete_response():
        await receiver.apply_log([], 1)
        return not (response := get_response(receiver))["pool_degraded"] and response

    assert (await wait_until_async(get_complete_response, "a response without the flag"))["items"][0] == "saved"
    for server in receiver, cluster.servers[-1]:
        assert get_response(server)["items"][0] == "saved" and not get_response(server)["pool_degraded"]
        assert get_response(server, seed_items=[b"saved"], sources=U2I2I)["items"] == ["related"]


@pytest.mark.parametrize(("weights", "is_degraded"), [({"save": 4}, True), ({"save": 0}, False), ({}, False)])
async def test_type_that_the_build_ignored_sets_the_flag_if_a_server_uses_it(cluster, weights, is_degraded):
    cluster.manifest = cluster.manifest.model_copy(update={"ignored_event_counts": {"save": 30}})
    cluster.event_weights = cluster.event_weights | weights
    await (server := await cluster.start_server(0)).apply_log([], 1)
    assert get_response(server)["pool_degraded"] == is_degraded


async def test_type_of_the_version_counts_on_a_server_that_lacks_it(cluster):
    cluster.event_weights = {"click": 1}
    server = await cluster.start_server(1)
    await server.apply_log([create_chunk(["bought"], 1, SECOND_SHARD_USERS[:30], event_type="purchase")], 1)
    assert get_response(server)["items"][0] == "bought"


async def test_obsolete_version_counts_as_lagging(cluster):
    server = await cluster.start_server(0)
    await server.feed.apply_chunk(LogChunk(read_at=read_clock(), offset=1, is_obsolete=True))
    assert server.loaded.is_lagging() and server.loaded.is_replayed()


async def test_obsolete_replica_flags_the_other_shards(cluster):
    obsolete, peer = await cluster.start_server(1), await cluster.start_server(0)
    await obsolete.feed.apply_chunk(LogChunk(read_at=read_clock(), offset=1, is_obsolete=True))
    await peer.wait_for_streams(1)
    assert get_response(peer)["pool_degraded"]


async def test_replicas_have_all_protected_entries_after_a_deletion(cluster):
    user_ids = [user_id for user_id in SECOND_SHARD_USERS if compute_slot(user_id.encode()) >= 240][:10]
    chunks = [create_chunk(["seed", *(f"{user_id}-{row}" for row in range(3))], 1, [user_id]) for user_id in user_ids]
    deletion = LogChunk(deletions=create_deletions(user_ids[1:], 2))
    for log in [*chunks, deletion], [deletion, chunks[0]]:
        await (server := await cluster.start_server(1)).apply_log(log, 2)
        items = get_response(server, seed_items=[b"seed"], sources=U2U2I)["items"]
        assert f"{user_ids[0]}-2" in items and all(item.startswith(f"{user_ids[0]}-") for item in items)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="history-3: a shard applies the log in order")
async def test_hide_does_not_wait_for_a_deletion(cluster, monkeypatch):
    server, has_started, may_finish = await cluster.start_server(1), threading.Event(), threading.Event()
    monkeypatch.setattr(server.feed._writer, "apply_deletions", lambda _: (has_started.set(), may_finish.wait()))
    deletion = asyncio.create_task(server.apply_log([LogChunk(deletions=create_deletions(SECOND_SHARD_USERS, 1))], 1))
    try:
        assert await asyncio.to_thread(has_started.wait, 120)
        await asyncio.wait_for(server.feed.apply_chunk(LogChunk(hides=create_hides(["seed"]))), 1)
    finally:
        may_finish.set()
        await deletion


async def test_server_that_loads_late_has_the_same_trending_list(cluster):
    sender, early = await cluster.start_server(1), await cluster.start_server(0)
    events = [(user_id, f"trend-{row % 20}") for row, user_id in enumerate(SECOND_SHARD_USERS[:200])]
    await sender.apply_log([LogChunk(events=create_events(events, offset=1))], 1)
    await early.wait_for_streams(1)
    sender.now_ms = early.now_ms = NOW_MS + 62_000
    await sender.apply_log([], 1)
    (late := await cluster.start_server(0)).now_ms = sender.now_ms
    for server in early, late:
        await server.wait_for_streams(1)
    assert get_response(early) == get_response(late)

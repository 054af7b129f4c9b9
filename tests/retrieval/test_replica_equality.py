"""Servers that have applied one log in different orders give the same responses."""

import json
import random

import pytest

from coengage.config.ranking import RankingConfig
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I, Request
from tests.support.live_events import NOW_MS, create_deletions, create_events
from tests.support.serving_files import Graph, write_graph

ITEM_IDS = [f"item-{number}" for number in range(12)]
POOL_REQUESTS = [Request(seed_items=[item_id.encode()], sources=U2U2I, count=1000) for item_id in ITEM_IDS]


@pytest.fixture
def create_engine(tmp_path):
    graph = Graph(ITEM_IDS, {}, item_codes={item_id: row % 3 for row, item_id in enumerate(ITEM_IDS)})
    manifest = write_graph(graph, tmp_path, ranking=RankingConfig(trending_min_users=1))
    return lambda: LocalEngine(manifest, tmp_path)


def generate_log(generator, step_ms):
    """Yield each step's events and time. Every user starts with an item that has a cluster."""
    user_ids = [f"user-{number}" for number in range(300)]
    yield [(user_id, generator.choice([*ITEM_IDS, *ITEM_IDS[:1] * 30])) for user_id in user_ids], NOW_MS
    for step in range(30):
        events = [(generator.choice(user_ids), f"new-{generator.randrange(3000)}") for _ in range(40)]
        yield events, NOW_MS + step * step_ms


def apply_events(engine, events, now_ms):
    engine.apply_events(create_events(events, timestamp=now_ms, acknowledged_at=now_ms), now_ms)


@pytest.mark.parametrize(("seed", "step_ms"), list(enumerate([0, 1000, 5000, 20_000])))
def test_deletion_removes_only_its_users_pool_entries(create_engine, seed, step_ms):
    engine, deleted_users = create_engine(), [f"user-{number}" for number in range(150)]
    engine.set_ranking(RankingConfig(probe_weight=0))
    deleted_items, other_items = set(), set()
    for events, now_ms in generate_log(random.Random(seed), step_ms):
        apply_events(engine, events, now_ms)
        for user_id, item_id in events:
            (deleted_items if user_id in deleted_users else other_items).add(item_id)
    previous_bodies = engine.recommend(POOL_REQUESTS, now_ms)
    engine.apply_deletions(create_deletions(deleted_users), now_ms)
    for bodies in zip(previous_bodies, engine.recommend(POOL_REQUESTS, now_ms), strict=True):
        previous_items, items = (set(json.loads(body)["items"]) for body in bodies)
        assert set() < previous_items - deleted_items <= items <= other_items


@pytest.mark.parametrize("item_count", [50, 2000])
def test_tied_new_items_trend_in_the_same_order(create_engine, item_count):
    events = [(f"user-{item}-{user}", f"new-{item}") for item in range(item_count) for user in range(5)]
    responses = []
    for seed in range(2):
        random.Random(seed).shuffle(events)
        apply_events(engine := create_engine(), events, NOW_MS)
        responses.append(json.loads(engine.recommend([Request(sources=FALLBACK)], NOW_MS)[0])["items"])
    assert responses[0] == responses[1] and len(responses[0]) >= min(item_count, 200)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal-32: a queue keeps no replaced entries")
def test_deletion_restores_the_entry_that_its_users_had_replaced(create_engine):
    engine, deleted_ids = create_engine(), [f"deleted-{number}" for number in range(2000)]
    apply_events(engine, [("remaining", "item-0"), ("remaining", "item-1")], NOW_MS - 5000)
    apply_events(engine, [(user_id, item_id) for user_id in deleted_ids for item_id in ("item-0", "item-2")], NOW_MS)
    engine.apply_deletions(create_deletions(deleted_ids), NOW_MS)
    [response] = engine.recommend([Request(seed_items=[b"item-0"], sources=U2I2I)], NOW_MS)
    assert json.loads(response)["items"] == ["item-1"]

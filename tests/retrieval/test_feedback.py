"""Impressions and dislikes in the engine."""

import json
import random
import threading

import numpy as np
import pytest

from coengage.config.ranking import RankingConfig
from coengage.core.ids import hash_rows
from coengage.core.memory_division import LiveLimits
from coengage.core.rows import Rows
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, UInt32
from coengage.live.feedback import lists
from coengage.live.feedback.list_updates import append_entries, clear_lists
from coengage.live.feedback.lists import FeedbackRing, create_feedback_ring, read_list
from coengage.live.feedback.state import FeedbackOptions
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import U2I2I, Request
from tests.retrieval.test_reference import NEW_ITEMS, choose_skewed, generate_traffic
from tests.support.fusion_reference import create_random_network
from tests.support.live_events import NOW_MS, create_events
from tests.support.retrieval_reference import ReferenceEngine
from tests.support.serving_files import Graph, create_catalog_graph, generate_graph, write_graph

WEIGHTS = {"click": 1, "purchase": 4, "dislike": -1, "impression": 0, "skip": 0, "unused": 0}
DURATIONS = {"impression": 60.0, "skip": 3600.0}
OPTIONS = FeedbackOptions(["dislike"], DURATIONS, impression_bytes=1 << 22)
MANIFEST_FIELDS = {"event_weights": WEIGHTS, "seen_durations": DURATIONS}


@pytest.fixture
def deployment(deploy):
    return deploy(engine_options={"feedback": OPTIONS}, **MANIFEST_FIELDS)


def generate_feedback(generator, graph, now_ms):
    users, items = list(graph.histories), NEW_ITEMS[:20] + graph.items
    events = [
        {
            "user_id": (user_id := choose_skewed(generator, [*users, "unknown"] if row % 9 else ["unknown", *users])),
            "item_id": generator.choice(
                [entry[0] for entry in graph.histories.get(user_id, [])[:3]] + items[:: 1 + row % 50]
            ),
            "event_type": generator.choices(list(WEIGHTS)[2:], [1, 6, 3, 1])[0],
            "timestamp": now_ms - generator.choice([0] * 9 + [50_000, 10**8, -(10**8)]),
        }
        for row in range(1500)
    ]
    return create_events(events, acknowledged_at=now_ms)


RANKINGS = [
    {},
    {"fusion": create_random_network(1)},
    # The reference cannot tell whether a deferred head item has won a tie at a depth below 256.
    {"fusion": create_random_network(0), "head_limit": 0.01},
    {"fusion": create_random_network(3), "entry_budget": 256, "seed_age_exponent": 0.5},
    {"entry_budget": 256, "soft_head_limit": 0.01, "popular_weight": 20},
    {"entry_budget": 32768, "seed_rank_limit": 256, "item_queue_weight": 5},
]


@pytest.mark.parametrize("seed", range(len(RANKINGS)))
def test_responses_with_feedback_match_reference(tmp_path, seed):
    graph, ranking, generator = generate_graph(seed), RankingConfig(**RANKINGS[seed]), random.Random(seed)
    manifest = write_graph(graph, tmp_path, 1 + seed % 2, ranking=ranking, **MANIFEST_FIELDS)
    engine, reference = LocalEngine(manifest, tmp_path, feedback=OPTIONS), ReferenceEngine(manifest, tmp_path)
    for events, now_ms, requests in generate_traffic(graph, seed, 1000):
        for table in generate_feedback(generator, graph, now_ms), events:
            engine.apply_events(table, now_ms)
            reference.apply_events(table, now_ms)
        for request, body in zip(requests, engine.recommend(requests, now_ms), strict=True):
            reference.check_response(request, body, now_ms)


def test_impressions_exclude_items_until_their_duration_ends(deployment):
    first_page = deployment.get_items("reader", count=20)
    deployment.send_events([("reader", item_id) for item_id in first_page], event_type="impression")
    assert not set(first_page) & set(deployment.get_items("reader", count=1000, now_ms=NOW_MS + 59_999))
    assert set(first_page) <= set(deployment.get_items("reader", count=21, exclude_seen=False))
    assert set(first_page) & set(deployment.get_items("outsider", count=1000, seed_items=["seed"]))
    assert deployment.get_items("reader", count=20, now_ms=NOW_MS + 62_000) == first_page


def test_each_type_keeps_the_newest_2000_impressions(deployment):
    deployment.send_events([("reader", "item-0"), ("reader", "item-1")], event_type="impression")
    deployment.send_events([("reader", "item-2")], event_type="skip")
    deployment.send_events([("reader", f"other-{number}") for number in range(1999)], event_type="impression")
    assert deployment.get_items("reader", count=2, sources=U2I2I) == ["item-0", "item-3"]


def test_dislike_excludes_its_item_lowers_its_neighbors_and_is_no_seed(deployment):
    scores = dict(
        zip(*map(deployment.recommend("reader", count=500, sources=U2I2I).get, ["items", "scores"]), strict=True)
    )
    deployment.send_events([("reader", "item-0"), ("reader", "other-seed")], event_type="dislike")
    response = deployment.recommend("reader", count=1000, sources=U2I2I, exclude_seen=False, now_ms=NOW_MS + 10**10)
    lowered = dict(zip(response["items"], response["scores"], strict=True))
    assert scores.keys() - lowered.keys() == {"item-0"} and lowered["item-1"] == scores["item-1"]
    assert lowered["item-499"] == pytest.approx(scores["item-499"] / 2, abs=2e-6)
    deployment.send_events([("reader", "seed")], event_type="dislike")
    assert deployment.get_items("reader", sources=U2I2I) == []


@pytest.mark.parametrize("event_type", ["impression", "dislike"])
def test_feedback_changes_nothing_for_others_and_ends_with_a_deletion(deployment, event_type):
    expected = deployment.get_items("stranger", count=50)
    users = [f"user-{number}" for number in range(100)]
    deployment.send_events([(user, item) for user in users for item in ("popular-0", "novel")], event_type=event_type)
    assert deployment.get_items("stranger", count=50) == expected and "popular-0" in expected
    deployment.delete_users(["user-1"])
    deployment.send_events([("user-1", "popular-1")], event_type=event_type)
    assert deployment.get_items("user-1", count=2) == ["popular-0", "popular-2"]
    assert "popular-0" not in deployment.get_items("user-2")


def test_flood_of_impressions_overwrites_only_the_oldest_impressions(deploy):
    deployment = deploy(engine_options={"feedback": OPTIONS._replace(impression_bytes=1 << 16)}, **MANIFEST_FIELDS)
    deployment.send_events([("user-0", "seed")])
    for item_id, event_type in ("item-0", "dislike"), ("item-1", "impression"):
        deployment.send_events([("user-0", item_id)], event_type=event_type)
    deployment.send_events([(f"flood-{number}", "item-5") for number in range(5000)], event_type="impression")
    deployment.send_events([("user-0", "item-2")], event_type="impression")
    response = deployment.recommend("user-0", count=2, sources=U2I2I)
    assert (response["items"], response["pool_degraded"]) == (["item-1", "item-3"], False)


def test_dislikes_beyond_their_memory_request_a_build_and_then_set_the_flag(tmp_path):
    manifest = write_graph(create_catalog_graph(), tmp_path, **MANIFEST_FIELDS)
    engine = LocalEngine(manifest, tmp_path, feedback=OPTIONS, live_limits=LiveLimits(16 << 20))
    capacity, states = engine.engines[0].shard.live.feedback.dislikes.block_count, []
    for users in ["reader"], range(capacity - 1), ["late"]:
        engine.apply_events(create_events([(str(user), "item-0") for user in users], event_type="dislike"), NOW_MS)
        response = json.loads(engine.recommend([b"reader"], NOW_MS)[0])
        states.append((engine.writers[0].fill_monitor.needs_build(), response["pool_degraded"]))
        assert "item-0" not in response["items"]
    assert states == [(False, False), (True, False), (True, True)]


def test_exclusions_beyond_the_accumulator_apply(tmp_path):
    items = [f"item-{number}" for number in range(60_000)]
    seeds, seen = items[:250], items[250:20_000]
    item_lists = {seed: dict.fromkeys(items[20_000 + 150 * row :][:131], 1.0) for row, seed in enumerate(seeds)}
    graph = Graph(items, {"reader": [(item, 1, 0) for item in seen[:10_000]]}, item_lists)
    durations = DURATIONS | {"third": 60.0, "fourth": 60.0}
    weights, ranking = WEIGHTS | dict.fromkeys(durations, 0), RankingConfig(entry_budget=32768)
    manifest = write_graph(graph, tmp_path, ranking=ranking, event_weights=weights)
    engine = LocalEngine(manifest, tmp_path, feedback=OPTIONS._replace(seen_durations=durations))
    engine.apply_events(create_events([("reader", item) for item in seen[10_000:]], timestamp=0), NOW_MS)
    request = Request(
        b"reader",
        1000,
        U2I2I,
        seed_items=[*map(str.encode, seeds)],
        exclude_items=[b"item-%d" % n for n in range(4096)],
    )
    shown = set()
    for event_type in [*durations, "dislike"] * 2 + ["unused"]:
        page = json.loads(engine.recommend([request], NOW_MS)[0])["items"]
        assert len(page) == 1000 and not shown & set(page)
        shown |= set(page)
        events = [("reader", item) for item in page]
        engine.apply_events(create_events(events, event_type=event_type), NOW_MS)
    user_feedback = engine.engines[0].local_steps.context.user_feedback
    assert user_feedback.unstaged_start < user_feedback.key_count


def test_items_with_equal_fingerprints_are_both_excluded(tmp_path):
    ids = [f"item-{number}" for number in range(200_000)]
    fingerprints = hash_rows(Rows.from_buffers([item_id.encode() for item_id in ids]), 0) >> 32
    order = np.argsort(fingerprints)
    row = np.flatnonzero(np.diff(fingerprints[order]) == 0)[0]
    items = [ids[index] for index in order[row - 20 : row + 22]]  # They span a few buckets.
    graph = Graph(items, {"reader": []}, popular=dict.fromkeys(items, 1.0))
    engine = LocalEngine(write_graph(graph, tmp_path, **MANIFEST_FIELDS), tmp_path, feedback=OPTIONS)
    engine.apply_events(create_events([("reader", items[21])], event_type="impression"), NOW_MS)
    assert set(items) - set(json.loads(engine.recommend([b"reader"], NOW_MS)[0])["items"]) == set(items[20:22])


@compile_entry
def copy_list(ring: FeedbackRing, list_hash: int, now: int, target: Array[UInt32]) -> int:
    return read_list(ring, list_hash, now, target)


def read_entries(ring, list_hash, now=0):
    target = np.zeros(lists.MAX_LIST_LENGTH, np.uint32)
    return target[: copy_list(ring, list_hash, now, Array(UInt32, target))].tolist()


def create_ring(block_count):
    return create_feedback_ring(np.zeros(lists.RING_OVERHEAD + lists.BYTES_PER_BLOCK * block_count, np.uint8))


@pytest.mark.parametrize("block_count", [1, 7, 300])
def test_ring_keeps_the_entries_of_its_newest_blocks(block_count):
    generator, ring, blocks = random.Random(block_count), create_ring(block_count), []
    hashes = [generator.getrandbits(63) for _ in range(100)]
    for entry in range(6000):
        list_hash, expiry_time = choose_skewed(generator, hashes), 1 + entry // 500
        retained = [block for block in blocks[-block_count:] if block["hash"] == list_hash]
        if generator.random() < 0.01:
            clear_lists(ring, [list_hash])
            for block in retained:
                block["expiry"] = 0
        else:
            append_entries(ring, [list_hash], [entry], [expiry_time], may_wrap=True)
            if not retained or retained[-1]["expiry"] != expiry_time or len(retained[-1]["entries"]) == 26:
                blocks.append({"hash": list_hash, "expiry": expiry_time, "entries": []})
                retained.append(blocks[-1])
            retained[-1]["entries"].append(entry)
        list_hash, now = generator.choice(hashes), generator.randrange(expiry_time)
        live = [block for block in blocks[-block_count:] if block["hash"] == list_hash and block["expiry"] > now]
        assert read_entries(ring, list_hash, now) == [entry for block in live for entry in block["entries"]][::-1]


def test_reader_sees_only_its_own_consecutive_entries_while_the_ring_wraps():
    ring, is_done, hashes = create_ring(64), threading.Event(), np.arange(1, 9)  # All lists share a bucket.

    def write_entries():
        start = 0
        while not is_done.is_set():
            entries = (start + np.arange(80_000)) % (1 << 30)
            append_entries(ring, hashes[entries % 8], entries, np.ones(80_000), may_wrap=True)
            start += 80_000

    (thread := threading.Thread(target=write_entries)).start()
    try:
        nonempty_count = 0
        while nonempty_count < 20_000 and thread.is_alive():
            entries = np.array(read_entries(ring, 3), np.int64)
            assert (entries % 8 == 2).all() and (-np.diff(entries) % (1 << 30) == 8).all()
            nonempty_count += len(entries) > 0
    finally:
        is_done.set()
        thread.join()
    assert nonempty_count == 20_000

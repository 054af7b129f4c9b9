"""The ring of live events, through many wraps and on several threads."""

import json
import threading

import numpy as np
import pytest

from coengage.core.memory_division import LiveLimits
from coengage.live.ring import NO_POSITION
from coengage.live.writer import LiveWriter
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import U2I2I, U2U2I, Request
from tests.support.live_events import NOW_MS, create_events
from tests.support.serving_files import create_catalog_graph, write_graph

ITEM_IDS = [f"item-{number}" for number in range(500)]
KNOWN_USERS = [f"known-{number}" for number in range(300)]
USERS = [*KNOWN_USERS, *(f"new-{number}" for number in range(300))]
SMALL_RING = {"live_limits": LiveLimits(max_ring_bytes=1 << 19)}


def create_graph():
    """Every user's candidates are ITEM_IDS, less those that the user has engaged with."""
    graph = create_catalog_graph()
    graph.histories |= {user_id: [("seed", 1, 0)] for user_id in KNOWN_USERS}
    return graph


def draw_events(generator, count, user_ids=USERS, item_ids=ITEM_IDS):
    users = (len(user_ids) * generator.random(count) ** 3).astype(int) * 7 % len(user_ids)
    items = generator.integers(len(item_ids), size=count)
    times = NOW_MS - generator.integers(1000, size=count)
    return [
        {"user_id": user_ids[user], "item_id": item_ids[item], "timestamp": time}
        for user, item, time in zip(users, items, times.tolist(), strict=True)
    ]


def read_excluded_items(engine, user_ids):
    """Return each user's excluded items, and whether the response has the flag."""
    requests = [Request(user_id.encode(), seed_items=[b"seed"], count=1000, sources=U2I2I) for user_id in user_ids]
    reference, *responses = map(json.loads, engine.recommend([requests[0]._replace(user_id=b""), *requests], NOW_MS))
    return [({*reference["items"]} - {*response["items"]}, response["pool_degraded"]) for response in responses]


@pytest.mark.parametrize("seed", range(2))
def test_wrap_flags_exactly_the_users_who_lost_events(deploy, seed):
    generator, deployment = np.random.default_rng(seed), deploy(create_graph(), SMALL_RING)
    idle_users = ["known-0", *(f"idle-{number}" for number in range(50))]
    pairs = generator.permutation([(user, item) for user in USERS[1:] for item in ITEM_IDS[: generator.integers(400)]])
    expected, flag_counts = {user_id: set() for user_id in USERS + idle_users}, []
    for step, chunk in enumerate(np.split(pairs, [1000, 3000, 6000, 10_000, 15_000, 20_000, 30_000, 60_000])):
        deployment.send_events(chunk.tolist(), NOW_MS - 100_000 * (12 - step))
        for user_id, item_id in chunk.tolist():
            expected[user_id].add(item_id)
        results = read_excluded_items(deployment.engine, expected)
        for items, (excluded_items, is_degraded) in zip(expected.values(), results, strict=True):
            assert excluded_items <= items and is_degraded == (excluded_items != items)
        flag_counts.append(sum(is_degraded for _, is_degraded in results))
    assert flag_counts[0] == 0 and flag_counts[-1] > len(USERS) / 2


def test_latest_event_of_each_user_outlasts_a_fifth_of_the_ring(deploy):
    generator, deployment = np.random.default_rng(0), deploy(create_graph(), SMALL_RING)
    for step in range(30):
        deployment.send_events([(user_id, ITEM_IDS[step]) for user_id in USERS[290:310]])
        deployment.send_events(draw_events(generator, 300, [f"other-{step}-{number}" for number in range(200)]))
        assert all(ITEM_IDS[step] in items for items, _ in read_excluded_items(deployment.engine, USERS[290:310]))


@pytest.mark.parametrize("user_id", ["known-0", "new-0"])
@pytest.mark.parametrize("has_lost_events", [False, True])
def test_deletion_flags_all_responses_only_if_its_user_lost_events(deploy, user_id, has_lost_events):
    deployment, old_time_ms = deploy(create_graph(), SMALL_RING), NOW_MS - 100_000
    deployment.send_events([(user_id, "item-0")] * has_lost_events or [("other", "item-0")], old_time_ms)
    deployment.send_events([(f"{number:0200}", "item-1") for number in range(8000)], old_time_ms)
    deployment.send_events([(user_id, "item-2")])
    deployment.delete_users([user_id])
    assert deployment.recommend("known-1")["pool_degraded"] == has_lost_events
    assert read_excluded_items(deployment.engine, [user_id])[0][0] == set()


def test_deletion_finds_the_read_events_of_a_user_whom_the_version_lacks_after_a_wrap(deploy):
    """Such events have left the history window, but not the pool window. They take no block, so nothing flags them."""
    deployment = deploy(engine_options=SMALL_RING, log_offset=5)
    deployment.send_events([("expired", "seed"), ("expired", "private")], offset=4)
    assert "private" in deployment.get_items("expired", sources=U2U2I, exclude_seen=False)
    deployment.send_events([(f"{number:0200}", "item-7") for number in range(8000)], NOW_MS - 400_000, offset=5)
    deployment.delete_users(["expired"], offset=7)
    for user_id in "reader", f"{7999:0200}":
        response = deployment.recommend(user_id, sources=U2U2I)
        assert "private" not in response["items"] and not response["pool_degraded"]


def test_state_is_the_same_for_any_thread_count(tmp_path):
    manifest, generator, states = write_graph(create_graph(), tmp_path), np.random.default_rng(0), []
    item_ids = [*ITEM_IDS, *(f"new-{number}" for number in range(500))]
    chunks = [create_events(draw_events(generator, 16_000, item_ids=item_ids)) for _ in range(3)]
    for thread_count in 1, 3, 8:
        shard = LocalEngine(manifest, tmp_path, **SMALL_RING).engines[0].shard
        writer, outputs = LiveWriter(shard, {}), []
        writer.set_clock(NOW_MS)
        for write in [writer.prepare_events(chunk, NOW_MS, 0, thread_count) for chunk in chunks]:
            write()
            outputs += writer._users.activities.values.tobytes(), writer._users.keys.values.tobytes()
        states.append(
            [*outputs, shard.live.users.known_users.values.tobytes(), shard.live.users.buckets.values.tobytes()]
        )
    assert (
        states[0] == states[1] == states[2] and (shard.live.users.buckets.values["node_position"] != NO_POSITION).any()
    )


def test_reader_beside_a_wrapping_writer_never_gets_the_events_of_another_user(tmp_path):
    """The read users engage only with the first 100 items, and all others with the rest."""
    engine = LocalEngine(write_graph(create_graph(), tmp_path), tmp_path, live_limits=LiveLimits(max_ring_bytes=0))
    writer, generator, is_done = LiveWriter(engine.engines[0].shard, {}), np.random.default_rng(0), threading.Event()
    read_users, other_users = USERS[290:310], USERS[:290] + USERS[310:]
    rows = draw_events(generator, 4000, read_users, ITEM_IDS[:100]) + draw_events(
        generator, 36_000, other_users, ITEM_IDS[100:]
    )
    write = writer.prepare_events(create_events(generator.permutation(rows)), NOW_MS, 0, 2)

    def write_repeatedly():
        while not is_done.is_set():
            write.write_users()

    (thread := threading.Thread(target=write_repeatedly)).start()
    try:
        for _ in range(200):
            assert all(items <= {*ITEM_IDS[:100]} for items, _ in read_excluded_items(engine, read_users))
    finally:
        is_done.set()
        thread.join()

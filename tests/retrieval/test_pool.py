"""A user who was active in the last 60 seconds is a user-to-user source, or the response reports degradation."""

import pytest

from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import U2I2I, U2U2I
from tests.retrieval.conftest import Deployment
from tests.support.live_events import NOW_MS, create_events
from tests.support.serving_files import Graph, create_catalog_graph, write_graph

SINGLE_CLUSTER = Graph(
    [], {"reader": []} | {f"user-{number}": [] for number in range(3000)}, cluster_count=1, branch_count=1
)


def create_distinct_engagements(count, prefix="user"):
    return [(f"{prefix}-{number}", f"new-{prefix}-item-{number}") for number in range(count)]


def draw_items(deployment, seconds):
    """Return the pool items of the responses at each of `seconds`, which must not be degraded."""
    responses = [
        deployment.recommend("reader", NOW_MS + 1000 * second, sources=U2U2I, count=1000) for second in seconds
    ]
    assert not any(response["pool_degraded"] for response in responses)
    return {item_id for response in responses for item_id in response["items"]}


def test_new_item_reaches_the_default_response_of_its_cluster(deploy):
    deployment = deploy()
    deployment.send_events([(f"user-{number % 100}", f"popular-{number}") for number in range(1000)])
    deployment.send_events([(f"user-{number}", "trend") for number in range(3)])
    assert "trend" in deployment.get_items("reader")
    assert "trend" not in deployment.get_items("outsider", sources=U2U2I)


def test_every_active_user_is_drawn_from_a_crowded_cluster(deploy):
    deployment, events = deploy(SINGLE_CLUSTER), create_distinct_engagements(3000)
    deployment.send_events(events)
    assert draw_items(deployment, range(40, 61)) == {item_id for _, item_id in events}


def test_eviction_of_an_active_user_is_reported_for_sixty_seconds(deploy):
    deployment = deploy()
    deployment.send_events([(f"new-user-{number}", "seed") for number in range(20_000)])
    assert deployment.recommend("reader", NOW_MS + 60_000)["pool_degraded"]
    assert not deployment.recommend("outsider", NOW_MS + 60_000)["pool_degraded"]
    deployment.send_events([("user-0", "latest")], NOW_MS + 61_000)
    assert "latest" in draw_items(deployment, [61])


def test_bot_neither_evicts_users_nor_promotes_its_items(deploy):
    deployment, events = deploy(), create_distinct_engagements(99)
    deployment.send_events(events)
    clicks = [{"user_id": "user-99", "item_id": f"spam-{number % 50}", "timestamp": number} for number in range(5000)]
    deployment.send_events(clicks, NOW_MS + 100_000)
    assert {item_id for _, item_id in events} | {"spam-49"} <= draw_items(deployment, [100])
    for user_id in ("reader", "unknown"):
        assert not any(item.startswith("spam") for item in deployment.get_items(user_id, now_ms=NOW_MS + 100_000))


def test_entries_expire_with_the_window(deploy):
    deployment = deploy(engine_options={"pool_window": 120})
    deployment.send_events([("user-0", "new-item")])
    assert (draw_items(deployment, [120]), draw_items(deployment, [121])) == ({"new-item"}, set())


def test_short_queue_is_filled_from_probe_and_first_level_clusters(deploy):
    graph = create_catalog_graph()
    graph.user_codes |= {"reader": [0, 2], "user-1": [1], "user-2": [2], "user-4": [4]}
    deployment = deploy(graph)
    deployment.send_events([(f"user-{cluster}", f"from-{cluster}") for cluster in (0, 1, 2, 4)])
    items = deployment.get_items("reader", sources=U2U2I)
    assert (items[0], set(items[1:])) == ("from-0", {"from-1", "from-2"})


def test_retried_events_count_once(deploy):
    deployment, events = deploy(), [("reader", "other-seed"), ("user-0", "new-item")]
    deployment.send_events(events)
    expected = deployment.recommend("reader")
    deployment.send_events(events * 100)
    assert deployment.recommend("reader") == expected
    deployment.send_events(events, event_type="like")
    assert deployment.recommend("reader")["scores"][0] > expected["scores"][0]


def test_users_without_a_code_are_sources_only_for_each_other(deploy):
    deployment = deploy(SINGLE_CLUSTER)
    deployment.send_events([("first-visitor", "promotion"), ("second-visitor", "new-item")])
    assert draw_items(deployment, [0]) == set()
    assert deployment.get_items("second-visitor", sources=U2U2I) == ["promotion"]


def test_replay_fills_the_pool_by_time_and_the_seeds_by_offset(deploy):
    deployment = deploy(log_offset=100)
    deployment.send_events([("user-0", "other-seed")], offset=100)
    deployment.send_events([("user-1", "seed")], offset=101, acknowledged_at=NOW_MS - 3_600_000)
    assert deployment.get_items("user-2", sources=U2U2I) == ["other-seed"]
    assert deployment.get_items("user-0", sources=U2I2I) == []
    assert deployment.get_items("user-1", sources=U2I2I)[0] == "item-0"


def test_wrong_acknowledgement_time_hides_nobody(deploy):
    deployment = deploy()
    rows = [
        {"user_id": f"user-{number}", "item_id": f"new-{number}", "acknowledged_at": NOW_MS + error_ms}
        for number, error_ms in enumerate([-86_400_000, 86_400_000])
    ]
    deployment.engine.apply_events(create_events(rows), NOW_MS, NOW_MS - 5000)
    assert draw_items(deployment, [0]) == {"new-0", "new-1"}


@pytest.mark.parametrize("shard_count", [10, 20, 40])
def test_every_active_user_is_drawn_with_any_shard_count(tmp_path, shard_count):
    """Ten shards have unequal numbers of stripes. With over 16, a request draws from only some."""
    deployment = Deployment(LocalEngine(write_graph(SINGLE_CLUSTER, tmp_path, shard_count), tmp_path))
    deployment.send_events(events := create_distinct_engagements(1000))
    assert draw_items(deployment, range(61)) == {item_id for _, item_id in events}

"""Candidate lists, including faults that comparable systems have had."""

import json

import pytest

from coengage.config.ranking import RankingConfig
from coengage.core.errors import InvalidInputError
from coengage.index.formats import NO_INDEX
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I, Envelope, Request
from tests.support.live_events import NOW_MS
from tests.support.serving_files import Graph, create_catalog_graph, find_item_indexes


def name_items(numbers, prefix="item"):
    return [f"{prefix}-{number}" for number in numbers]


def test_engaged_item_is_not_recommended_again(deploy):
    deployment = deploy()
    engaged = ["item-0", "popular-0", "new-item"]
    deployment.send_events([(user, item) for user in ["reader", *name_items(range(20), "user")] for item in engaged])
    for elapsed_ms in (0, 61_000, 86_400_000):
        assert not {"seed", *engaged} & set(deployment.get_items("reader", now_ms=NOW_MS + elapsed_ms, count=1000))
    assert set(engaged) <= set(deployment.get_items("reader", exclude_seen=False))


def test_exclusion_list_does_not_change_the_length(deploy):
    items = deploy().get_items("reader", exclude_items=name_items(range(5)) + name_items(range(5), "unknown"))
    assert len(set(items)) == len(items) == 200
    assert items[0] == "item-5"


def test_exclusions_apply_before_truncation(deploy):
    graph = create_catalog_graph()
    graph.histories["reader"] += [(item_id, 1, 0) for item_id in name_items(range(50))]
    assert deploy(graph).get_items("reader", sources=U2I2I) == name_items(range(50, 250))


def test_small_catalog_gives_a_short_list_without_padding(deploy):
    items = name_items(range(31))
    graph = Graph(items, {"reader": [("item-0", 1, 0)]}, popular=dict.fromkeys(items, 1))
    assert deploy(graph).get_items("reader") == items[1:]


def test_thousand_newest_items_of_version_and_live_events_are_excluded(deploy):
    graph = create_catalog_graph()
    graph.histories["outsider"] = [(f"popular-{number}", 1, 2000 - number) for number in range(1100)]
    deployment = deploy(graph)
    for start in range(0, 3000, 500):
        deployment.send_events([("user-0", f"popular-{2999 - number}") for number in range(start, start + 500)])
    assert deployment.get_items("outsider", sources=FALLBACK) == name_items(range(1000, 1200), "popular")
    items = deployment.get_items("user-0", sources=FALLBACK)
    assert len(items) == 200 and not set(items) & set(name_items(range(1000), "popular"))


def test_unknown_user_gets_fallback_then_neighbors_and_becomes_a_source(deploy):
    deployment = deploy()
    response = deployment.recommend("new-user")
    assert response["items"] == name_items(range(200), "popular")
    assert set(response["sources"]) == {FALLBACK} and min(response["scores"]) > 0
    deployment.send_events([("new-user", "seed")])
    assert deployment.get_items("new-user")[:3] == name_items(range(3))
    assert deployment.get_items("user-0", sources=U2U2I) == ["seed"]


def test_fill_is_labelled_and_ordered_trending_then_popular(deploy):
    deployment = deploy(ranking=RankingConfig(popular_weight=0, trending_weight=0))
    deployment.send_events([(user_id, "trend") for user_id in name_items(range(20), "user")])
    response = deployment.recommend(seed_items=["other-seed"], count=5)
    assert response["items"] == ["item-499", "seed", "trend", "popular-0", "popular-1"]
    assert response["sources"] == [U2I2I, U2I2I, FALLBACK, FALLBACK, FALLBACK]


def test_graph_without_nodes_serves_live_events(deploy):
    deployment = deploy(Graph([], {}, cluster_count=1, branch_count=1))
    assert deployment.recommend("a") == {"version": 0, "stale": False, "pool_degraded": False} | {
        name: [] for name in ("items", "scores", "sources")
    }
    deployment.send_events([("a", "x"), ("b", "y")])
    assert deployment.get_items("a") == ["y"]


def test_equal_timestamps_make_equal_seeds(deploy):
    seeds, targets = name_items(range(200), "seed"), name_items(range(200))
    histories = {
        "untimed": [(seed, 1, 0) for seed in seeds],
        "timed": [(seed, 1, 1000 - number) for number, seed in enumerate(seeds)],
    }
    graph = Graph(seeds + targets, histories, {seed: {target: 1} for seed, target in zip(seeds, targets, strict=True)})
    deployment = deploy(graph, ranking=RankingConfig(seed_rank_limit=20))
    deployment.send_events([("live", seed) for seed in seeds])
    for user_id in ("untimed", "live"):
        scores = deployment.recommend(user_id, sources=U2I2I)["scores"]
        assert len(scores) == 200 and len(set(scores)) == 1
    assert deployment.get_items("timed", sources=U2I2I) == targets[:20]


def test_ids_are_returned_exactly(deploy):
    ids = ["7", "007", "a\0", "a", 'a/b?c="d"\\', "Zoë 商品", "\x1f" * 256, *("x" * length for length in range(1, 40))]
    deployment = deploy(Graph(ids, {"a\0": [], "a": [("a", 1, 0)]}, popular=dict.fromkeys(ids, 1)))
    assert deployment.get_items("a\0") == ids
    new_ids = [node_id[1:] + "!" for node_id in ids[4:]]
    deployment.send_events([("a", new_id) for new_id in new_ids[:4]])
    assert set(deployment.get_items("a\0", sources=U2U2I)) == set(new_ids[:4])


def test_similar_nodes(deploy):
    engine = deploy().engine
    assert engine.find_similar_items(b"seed", 2) == (["item-0", "item-1"], pytest.approx([1 / 10, 1 / 11], rel=0.01))
    assert engine.find_similar_users(b"reader", 9) == (["user-0", "user-1"], pytest.approx([0.5, 0.25], rel=0.01))
    assert engine.find_similar_items(b"reader", 9) == engine.find_similar_users(b"user-9", 9) == ([], [])


def test_explanation_names_seeds_and_cluster(deploy):
    explanation = deploy().engine.explain(Request(b"reader", seed_items=[b"other-seed"]), NOW_MS)
    reasons = dict(zip(explanation["items"], explanation["reasons"], strict=True))
    assert (explanation["cluster"], explanation["seeds"]) == (0, ["seed", "other-seed"])
    assert (reasons["item-499"], reasons["item-0"], reasons["popular-0"]) == (["other-seed", "seed"], ["seed"], [])


def test_rank_returns_the_indexes_of_the_responses(deploy):
    engine = deploy().engine
    requests = [b"reader", Request(b"unknown", count=3)] * 300
    candidates = engine.rank(requests, NOW_MS)
    responses = [json.loads(body) for body in engine.recommend(requests, NOW_MS)]
    items, scores = ([value for response in responses for value in response[name]] for name in ("items", "scores"))
    assert candidates.offsets[[1, 2, -1]].tolist() == [200, 203, 203 * 300]
    assert candidates.items.tolist() == find_item_indexes(engine, items)
    assert candidates.scores[:500] == pytest.approx(scores[:500])
    assert find_item_indexes(engine, ["unknown"]) == [NO_INDEX]


def test_http_response_has_the_body_length(deploy):
    engine = deploy().engine
    envelope = Envelope(2**62, stale=True, pool_degraded=True, http_head=b"HTTP/1.1 200 OK\r\ncontent-length: ")
    responses = engine.run(engine.engines[0].recommend([b"reader", Request(count=1)], lambda: envelope, NOW_MS))
    assert responses.degraded_count == 2
    for response in responses.bodies:
        head, body = response.split(b"\r\n\r\n")
        assert head == envelope.http_head + str(len(body)).encode()
        assert list(json.loads(body).values())[:3] == [2**62, True, True]


@pytest.mark.parametrize(
    "invalid_request",
    [b"x" * 257, Request(count=0), Request(count=1001), Request(sources=0), Request(seed_items=[b"a"] * 257)],
)
def test_request_past_a_limit_is_refused(deploy, invalid_request):
    with pytest.raises(InvalidInputError, match="must be between"):
        deploy().engine.recommend([invalid_request], NOW_MS)


def test_surplus_head_items_rank_below_other_candidates(deploy):
    graph = create_catalog_graph()
    head = name_items(range(20), "popular")  # 1% of the items.
    graph.item_lists["seed"] = dict.fromkeys(head, 1) | dict.fromkeys(name_items(range(6)), 0.5)
    deployment = deploy(graph, ranking=RankingConfig(head_limit=0.3))
    deployment.hide_items(["item-0"])
    assert deployment.get_items("reader", count=10, sources=U2I2I) == head[:3] + name_items(range(1, 6)) + head[3:5]

"""Candidate lists, including faults that comparable systems have had."""

import json
import random

import pytest

from coengage.config.fusion import FusionNetwork
from coengage.config.ranking import RankingConfig
from coengage.core.errors import InvalidInputError
from coengage.index.formats import NO_INDEX
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I, Envelope, Request
from coengage.retrieval.sources import trending
from coengage.retrieval.sources.table import SOURCES
from tests.support.live_events import NOW_MS
from tests.support.serving_files import Graph, create_catalog_graph, find_item_indexes, recommend_on_shard, write_graph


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


def test_ten_thousand_newest_items_of_version_and_live_events_are_excluded(deploy):
    items = name_items(range(22_000))
    history = [(item_id, 1, 20_000 - number) for number, item_id in enumerate(items[:10_100])]
    deployment = deploy(Graph(items, {"reader": history}, popular=dict.fromkeys(items, 1)))
    assert deployment.get_items("reader") == items[10_000:10_200]
    deployment.send_events([("reader", item_id) for item_id in items[10_000:][::-1]])
    assert not set(items[:20_000]) & set(response := deployment.get_items("reader", count=1000))
    assert len(response) == 1000


def create_two_interest_graph(histories):
    banners = name_items(range(300), "banner")
    lists = {"tent": {"stove": 1}, "lamp": {"desk": 1}} | {banner: {"desk": 1} for banner in banners}
    return Graph(["stove", "desk", *lists], histories, lists)


@pytest.mark.parametrize("time_step", [0, 1000])
def test_negligible_events_do_not_displace_a_purchase(deploy, time_step):
    impressions = [(f"banner-{number}", 0.004, NOW_MS - 500_000 + time_step * number) for number in range(300)]
    graph = create_two_interest_graph({"stored": [("tent", 16, 1000), *impressions]})
    deployment = deploy(graph, event_weights={"purchase": 4, "impression": 0.001})
    deployment.send_events([("live", "tent")], event_type="purchase", timestamp=1000)
    rows = [{"user_id": "live", "item_id": item_id, "timestamp": time_ms} for item_id, _, time_ms in impressions]
    deployment.send_events(rows, event_type="impression")
    assert [deployment.get_items(user_id, sources=U2I2I) for user_id in ("stored", "live")] == [["stove", "desk"]] * 2


def test_only_the_ratio_of_event_weights_matters(deploy):
    responses = []
    for weight in (0.005, 1, 200):
        deployment = deploy(create_two_interest_graph({}), event_weights={"click": weight, "purchase": 10 * weight})
        deployment.send_events([("ana", "lamp"), {"user_id": "ana", "item_id": "tent", "event_type": "purchase"}])
        responses.append(deployment.recommend("ana", sources=U2I2I))
    assert responses[0] == responses[1] == responses[2]
    assert responses[0]["items"] == ["stove", "desk"] and responses[0]["scores"][0] > 3 * responses[0]["scores"][1]


def test_seeds_are_ordered_by_the_earlier_of_timestamp_and_acknowledgement(deploy):
    deployment = deploy(create_two_interest_graph({"stored": [("tent", 1, NOW_MS - 5000)]}))
    deployment.send_events([("future", "lamp")], NOW_MS - 9000, timestamp=2 * NOW_MS)
    deployment.send_events([("late", "tent"), ("future", "tent")], timestamp=NOW_MS - 5000)
    deployment.send_events([("late", "lamp"), ("stored", "lamp")], timestamp=NOW_MS - 30 * 86_400_000)
    for user_id in ("late", "stored", "future"):
        assert deployment.get_items(user_id, sources=U2I2I) == ["stove", "desk"]


def test_retry_of_an_event_that_the_version_has_read_changes_nothing(deploy):
    deployment = deploy(
        create_two_interest_graph({"ana": [("lamp", 1, NOW_MS - 90_000_123), ("desk", 1, NOW_MS - 7000)]}),
        ranking=RankingConfig(item_queue_weight=0),
    )
    deployment.send_events([("ana", "tent")], timestamp=NOW_MS - 5000)
    expected = deployment.recommend("ana", sources=U2I2I, exclude_seen=False)
    deployment.send_events([("ana", "lamp")], timestamp=NOW_MS - 90_000_123)
    assert deployment.recommend("ana", sources=U2I2I, exclude_seen=False) == expected
    deployment.send_events([("ana", "lamp")], timestamp=NOW_MS - 90_000_123, event_type="purchase")
    assert deployment.get_items("ana", sources=U2I2I, exclude_seen=False) == expected["items"][::-1]


def test_no_distinct_event_counts_as_a_retry(deploy):
    deployment = deploy(create_two_interest_graph({}), ranking=RankingConfig(item_queue_weight=0))
    # The two timestamps of ana's tent had the same 16-bit hash.
    for user_id, age_ms in ("ana", 43_771), ("ben", 43_770):
        deployment.send_events([(user_id, "lamp")], timestamp=NOW_MS - 60_000)
        for timestamp in NOW_MS - age_ms, NOW_MS:
            deployment.send_events([(user_id, "tent")], timestamp=timestamp)
    assert deployment.recommend("ana", sources=U2I2I) == deployment.recommend("ben", sources=U2I2I)


def test_trending_follows_event_weights_and_times(deploy):
    deployment, users = deploy(ranking=RankingConfig()), name_items(range(30), "user")
    deployment.send_events([(user_id, "month-old") for user_id in users], timestamp=NOW_MS - 30 * 86_400_000)
    deployment.send_events([(user_id, "clicked") for user_id in users[:11]])
    deployment.send_events([(user_id, "bought") for user_id in users[:10]], event_type="purchase")
    deployment.send_events([(user_id, "ignored") for user_id in users], event_type="removed-type")
    assert deployment.get_items("unknown", count=3) == ["bought", "clicked", "popular-0"]


@pytest.mark.parametrize(("counter_count", "min_share"), [(1 << 23, 1), (1 << 12, 0.85)])
def test_trending_finds_the_highest_counts_among_many_items(deploy, monkeypatch, counter_count, min_share):
    monkeypatch.setattr("coengage.live.table_layout.MAX_COUNTER_COUNT", counter_count)
    items = name_items(range(20_000))
    user_counts = [300 - rank if rank < 250 else 2 + rank % 3 for rank in range(len(items))]
    events = [
        (f"{item_id}-user-{number}", item_id)
        for item_id, count in zip(items, user_counts, strict=True)
        for number in range(count)
    ]
    random.Random(0).shuffle(events)
    deployment = deploy(Graph(items[::2], {}, cluster_count=5000))
    deployment.send_events(events)
    assert len(set(deployment.get_items("unknown")) & set(items[:200])) >= 200 * min_share


def test_exclusions_and_hidden_items_make_the_lists_be_read_deeper(deploy):
    seeds, items, popular = name_items(range(10), "seed"), name_items(range(5000)), name_items(range(300), "popular")
    lists = {
        seed: {item_id: 1 / (rank + 1) for rank, item_id in enumerate(items[row::10])} for row, seed in enumerate(seeds)
    }
    graph = Graph(
        seeds + items + popular, {"reader": [(seed, 1, 0) for seed in seeds]}, lists, popular=dict.fromkeys(popular, 1)
    )
    deployment = deploy(graph, ranking=RankingConfig(popular_weight=0.001))
    assert set(deployment.get_items("reader", exclude_items=items[:3000])) <= set(items[3000:])
    deployment.hide_items(items[:4000])
    assert set(deployment.get_items("reader")) <= set(items[4000:])


def test_hidden_items_do_not_exhaust_the_popular_list(deploy):
    items = name_items(range(41_000))
    deployment = deploy(Graph(items, {}, popular=dict.fromkeys(items, 1)))
    deployment.hide_items(items[:40_000])
    assert deployment.get_items("new-user", count=1000) == items[40_000:]


def test_request_with_every_limit_at_its_maximum(deploy):
    items, new_ids = name_items(range(40_000)), [f"{number:0256}" for number in range(4096)]
    lists = {seed: dict.fromkeys(items[20_000 + row :: 77], 1) for row, seed in enumerate(items[:512])}
    graph = Graph(
        items, {"reader": [(item_id, 1, 0) for item_id in items[:10_000]]}, lists, popular=dict.fromkeys(items, 1)
    )
    graph.cluster_lists[0] = dict.fromkeys(items[-1024:], 1)
    graph.pruned_shares = dict.fromkeys(lists, 0.1)
    deployment = deploy(graph, ranking=RankingConfig(entry_budget=32768, seed_rank_limit=256, popular_weight=1))
    deployment.send_events([("reader", f"new-{number}") for number in range(11_000)])
    request = Request(
        b"reader",
        1000,
        seed_items=[item.encode() for item in items[256:512]],
        exclude_items=[item.encode() for item in new_ids],
    )
    bodies = deployment.engine.recommend([request] * 9, NOW_MS)
    assert len(set(bodies)) == 1 and len(set(json.loads(bodies[0])["items"]) - set(items[:10_000])) == 1000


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
    assert (explanation["cluster"], explanation["seeds"]) == (0, ["other-seed", "seed"])
    assert (reasons["item-499"], reasons["item-0"], reasons["popular-0"]) == (["other-seed", "seed"], ["seed"], [])


def test_rank_returns_the_indexes_of_the_responses(tmp_path):
    engine = LocalEngine(write_graph(create_catalog_graph(), tmp_path), tmp_path)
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
    responses = recommend_on_shard(engine.engines, 0, [b"reader", Request(count=1)], envelope)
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
    deployment = deploy(graph, ranking=RankingConfig(soft_head_limit=3 / 200))
    deployment.hide_items(["item-0"])
    assert deployment.get_items("reader", count=10, sources=U2I2I) == head[:3] + name_items(range(1, 6)) + head[3:5]


def test_deferred_head_items_follow_the_last_other_candidate(deploy):
    graph = create_catalog_graph()
    head = name_items(range(20), "popular")  # 1% of the items.
    graph.item_lists["seed"] = dict.fromkeys(head, 1) | dict.fromkeys(name_items(range(6)), 0.5)
    deployment = deploy(graph, ranking=RankingConfig(head_limit=3 / 200))
    deployment.hide_items(["item-0"])
    assert deployment.get_items("reader", count=10, sources=U2I2I) == head[:1] + name_items(range(1, 6)) + head[1:5]
    scores = deployment.recommend("reader", count=10, sources=U2I2I)["scores"]
    assert scores[0] > scores[5] == scores[9]


@pytest.mark.parametrize(("protects_new_items", "max_rank"), [(False, 20), (True, 1)])
def test_network_that_distrusts_trends_cannot_hide_one(deploy, protects_new_items, max_rank):
    context_weights = list(FusionNetwork().context_weights)
    context_weights[SOURCES.index(trending)] = -5
    network = FusionNetwork(context_weights=context_weights, protects_new_items=protects_new_items)
    deployment = deploy(ranking=RankingConfig(fusion=network))
    deployment.send_events([(f"visitor-{number}", "sudden") for number in range(100)])
    assert deployment.get_items("reader", sources=U2I2I | FALLBACK)[0] == "sudden"
    assert "sudden" in deployment.get_items("reader")[:max_rank]


@pytest.mark.parametrize("field", ["exclude_filter", "scenario_exclude_filter"])
def test_explanation_names_the_seed_behind_an_item_of_the_hop(deploy, field):
    graph = create_catalog_graph()
    graph.item_lists |= {"seed": {"other-seed": 1}}
    graph.pruned_shares["seed"] = 0.5
    explanation = deploy(graph).engine.explain(Request(b"reader", **{field: [b"color:red"]}), NOW_MS)
    assert explanation["reasons"][explanation["items"].index("item-499")] == ["seed"]

"""How `head_limit` combines with `count` and the tiers of a response."""

import random

import numpy as np
import pytest

from coengage.config.ranking import RankingConfig, StoredRanking
from coengage.retrieval import engine as engine_module
from tests.retrieval.test_request_rules import create_fields, list_ids
from tests.support.serving_files import Graph, create_catalog_graph


@pytest.mark.parametrize("head_limit", [0, 0.05, 0.23, 0.9])
def test_response_is_a_prefix_of_the_one_for_200(deploy, head_limit):
    graph, generator = create_catalog_graph(), random.Random(1)
    graph.item_lists["seed"] = {item: generator.random() for item in list_ids("popular", 20) + list_ids("item", 12)}
    deployment = deploy(graph, ranking=RankingConfig(head_limit=head_limit))
    deployment.set_attributes({item: {"category": [generator.randrange(60)]} for item in graph.items})
    for fields in {}, create_fields(max_per_value={"category": 1}):
        expected = deployment.recommend("reader", **fields)
        for count in range(1, 70):
            response = deployment.recommend("reader", **fields | {"count": count})
            for name in "items", "scores", "sources":
                assert response[name] == expected[name][:count]


def test_request_that_its_first_tier_fills_reads_no_deeper(deploy, monkeypatch):
    deployment = deploy(ranking=RankingConfig(head_limit=0.25, entry_budget=256))
    deployment.set_attributes({item: {"category": [row % 40]} for row, item in enumerate(create_catalog_graph().items)})
    rank_requests, next_budgets = engine_module.rank_requests, []

    def record_next_budget(context, batch):
        rank_requests(context, batch)
        next_budgets.append(batch.requests.values["entry_budget"][0])

    monkeypatch.setattr(engine_module, "rank_requests", record_next_budget)
    assert len(deployment.get_items("reader", **create_fields(count=10, max_per_value={"category": 1}))) == 10
    assert next_budgets == [4 * 256]


def test_limit_holds_if_the_first_tier_has_only_head_items(deploy):
    items = list_ids("item", 30_000)
    graph = Graph(items, {}, popular={item: 1 / (1 + rank) for rank, item in enumerate(items)})
    deployment = deploy(graph, ranking=RankingConfig(head_limit=0.1))
    deployment.send_events([(f"{item}-user-{number}", item) for item in items[:300] for number in range(2)])
    assert len(set(deployment.get_items("visitor", count=20)) & set(items[:300])) == 2
    head_counts = np.isin(deployment.get_items("visitor", count=1000), items[:300]).cumsum()
    assert head_counts.tolist() == [1 + rank // 10 for rank in range(1000)]


def test_deferred_items_do_not_use_up_max_per_value(deploy):
    graph, head_items, other_items = create_catalog_graph(), list_ids("popular", 20), list_ids("item", 20)
    graph.item_lists["seed"] = dict.fromkeys(head_items, 1) | dict.fromkeys(other_items, 0.5)
    deployment = deploy(graph, ranking=RankingConfig(head_limit=0.1))
    deployment.set_attributes({item: {"category": [row % 20]} for row, item in enumerate(graph.items)})
    items = deployment.get_items("reader", **create_fields(count=20, max_per_value={"category": 1}))
    assert (len(items), len(set(items) & set(head_items))) == (20, 2)


def test_soft_limit_leaves_the_first_results_unchanged(deploy):
    graph, head_items = create_catalog_graph(), list_ids("popular", 20)
    graph.item_lists["seed"] = dict.fromkeys(head_items, 1) | dict.fromkeys(list_ids("item", 400), 0.5)
    items = deploy(graph, ranking=RankingConfig(soft_head_limit=0.05, entry_budget=4096)).get_items("reader", count=100)
    assert np.flatnonzero(np.isin(items, head_items)).tolist() == list(range(10))


def test_stored_limit_of_an_earlier_release_stays_soft():
    ranking = RankingConfig(head_limit=0.23)
    earlier = StoredRanking.model_validate_json(ranking.model_dump_json(exclude={"soft_head_limit"}))
    current = StoredRanking.model_validate_json(ranking.model_dump_json())
    assert [(stored.head_limit, stored.soft_head_limit) for stored in (earlier, current)] == [(1, 0.23), (0.23, 1)]

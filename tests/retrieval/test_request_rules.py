"""What the manual promises about exclusions, filters, seed items and `head_limit`."""

import json
import math
import random
import threading

import numpy as np
import pyarrow as pa
import pytest

from coengage.config.ranking import RankingConfig
from coengage.core.errors import InvalidInputError
from coengage.live.writer import LiveWriter
from coengage.retrieval import engine as engine_module
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.options import parse_options
from coengage.retrieval.requests import U2I2I, Request
from coengage.retrieval.sources import popular
from tests.support.attribute_reference import create_attributes
from tests.support.live_events import NOW_MS
from tests.support.retrieval_reference import hash_id
from tests.support.serving_files import Graph, create_catalog_graph, write_graph


def list_ids(prefix, count):
    return [f"{prefix}-{number}" for number in range(count)]


def create_fields(**options):
    return parse_options(options, {})


def test_item_stays_excluded_if_its_first_event_is_applied_during_the_request(deploy, monkeypatch):
    deployment, rank_requests = deploy(), engine_module.rank_requests

    def rank_after_events(*arguments):
        deployment.send_events([("user-0", "excluded"), ("user-1", "permitted")])
        rank_requests(*arguments)

    monkeypatch.setattr(engine_module, "rank_requests", rank_after_events)
    assert {"excluded", "permitted"} & set(deployment.get_items("reader", exclude_items=["excluded"])) == {"permitted"}


def test_item_that_matches_before_and_after_an_upsert_is_never_missing(tmp_path):
    engine = LocalEngine(write_graph(create_catalog_graph(), tmp_path), tmp_path)
    writer, is_done = LiveWriter(engine.engines[0].shard, {}), threading.Event()
    states = [
        create_attributes({item: {"a": [value], "b": [0], "c": [value]} for item in list_ids("item", 2)})
        for value in (0, 1)
    ]
    write = writer.prepare_attributes(pa.concat_tables(states * 10_000))
    write()

    def write_repeatedly():
        while not is_done.is_set():
            write()

    (thread := threading.Thread(target=write_repeatedly)).start()
    try:
        requests = [Request(b"reader", **create_fields(filter={"a": [0, 1], "b": 0}))] * 500
        bodies = {body for _ in range(20) for body in engine.recommend(requests, NOW_MS)}
    finally:
        is_done.set()
        thread.join()
    assert {frozenset(json.loads(body)["items"]) for body in bodies} == {frozenset(list_ids("item", 2))}


def test_broad_exclusions_do_not_shorten_a_response(deploy):
    excluded, permitted = list_ids("excluded", popular.MAX_LENGTH + 1000), list_ids("permitted", 300)
    items = excluded + permitted
    deployment = deploy(Graph(items, {}, popular={item: 1 / (1 + rank) for rank, item in enumerate(items)}))
    deployment.set_attributes({item_id: {"seller": ["large"]} for item_id in excluded})
    assert deployment.get_items("visitor", **create_fields(exclude_filter={"seller": "large"})) == permitted[:200]
    assert (
        deployment.get_items("visitor", **create_fields(max_per_value={"seller": 2})) == excluded[:2] + permitted[:198]
    )


def test_filtered_response_does_not_depend_on_the_order_of_upserts(deploy):
    item_ids, responses = list_ids("registered", 700) + list_ids("item", 100), []
    for seed in range(2):
        deployment = deploy()
        deployment.set_attributes(
            {item: {"tag": ["a"]} for item in random.Random(seed).sample(item_ids, len(item_ids))}
        )
        responses.append(deployment.get_items("visitor", **create_fields(filter={"tag": "a"}, count=1000)))
    assert (
        responses
        == [
            sorted(
                item_ids,
                key=lambda item: (
                    item.startswith("registered"),
                    hash_id(item) % 2 ** (39 if item.startswith("registered") else 64),
                ),
            )
        ]
        * 2
    )


@pytest.mark.parametrize(("user_count", "established_degree"), [(4, 1), (20, 16)], ids=["few-users", "new-accounts"])
def test_filtered_trending_has_the_thresholds_of_the_trending_list(deploy, user_count, established_degree):
    deployment = deploy(ranking=RankingConfig(trending_min_users=5), established_degree=established_degree)
    deployment.set_attributes({item_id: {"tag": ["a"]} for item_id in ("popular-900", "promoted")})
    deployment.send_events([(user_id, "promoted") for user_id in list_ids("account", user_count)])
    assert deployment.get_items("visitor", **create_fields(filter={"tag": "a"})) == ["popular-900", "promoted"]


@pytest.mark.parametrize("other_seeds", [[], list_ids("unknown", 3)], ids=["first", "fourth"])
def test_new_seed_item_weighs_four_times_the_history(deploy, other_seeds):
    deployment = deploy(ranking=RankingConfig(item_queue_weight=0, entry_budget=4096))
    deployment.send_events([(f"user-{number}", item) for number in range(10) for item in ("new", f"popular-{number}")])
    response = deployment.recommend("reader", seed_items=[*other_seeds, "new"], sources=U2I2I, count=1000)
    history_score, seed_score = np.bincount(
        [item.startswith("popular") for item in response["items"]], response["scores"]
    )
    assert seed_score == pytest.approx(4 * history_score, rel=0.01)


def test_head_limit_holds_for_every_count(deploy):
    graph, head_items = create_catalog_graph(), list_ids("popular", 20)
    graph.item_lists["seed"] = dict.fromkeys(head_items, 1) | dict.fromkeys(list_ids("item", 400), 0.5)
    deployment = deploy(graph, ranking=RankingConfig(head_limit=0.05, entry_budget=4096))
    for count in 1, 10, 20, 21, 100, 200:
        items = deployment.get_items("reader", count=count)
        assert (len(items), len(set(items) & set(head_items))) == (count, math.ceil(count / 20))


@pytest.mark.parametrize("option", ["filter", "exclude_filter", "max_per_value"])
def test_misspelled_attribute_is_refused(deploy, option):
    deployment = deploy()
    deployment.set_attributes({"item-0": {"in_stock": [1]}})
    fields = create_fields(**{option: {"In-Stock": 1}})
    with pytest.raises(InvalidInputError, match=r"'In-Stock'.*'in_stock'"):
        deployment.recommend("reader", **fields)
    with pytest.raises(InvalidInputError, match=r"'In-Stock'.*'in_stock'"):
        deployment.engine.find_similar_items(b"seed", **fields)
    assert len(deployment.get_items("reader", **create_fields(**{option: {"other": 1}}))) == (option != "filter") * 200

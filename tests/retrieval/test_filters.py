import json
import threading
from collections import Counter

import pyarrow as pa
import pytest

from coengage.config import parse_config
from coengage.core.errors import InvalidInputError
from coengage.core.memory_division import LiveLimits
from coengage.index.attributes.columns import MAX_MEMBER_COUNT
from coengage.live.writer import LiveWriter
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.options import parse_options, parse_scenarios
from coengage.retrieval.requests import Request
from tests.support.attribute_reference import create_attributes
from tests.support.live_events import NOW_MS
from tests.support.serving_files import create_catalog_graph, write_graph


def create_fields(scenarios=None, **options):
    return parse_options(options, parse_scenarios(parse_config({"scenarios": scenarios or {}}).scenarios))


def test_narrow_filter_reads_deeper_then_fills_with_trending_popular_and_other_items(deploy):
    deployment = deploy(ranking={"entry_budget": 256, "pool_weight": 1e-9})
    expected = ["item-499", "popular-1400", "popular-1200", "popular-1300", "registered"]
    deployment.set_attributes({item_id: {"category": ["rare"]} for item_id in ["seed", "hidden", *expected[::-1]]})
    deployment.hide_items(["hidden"])
    deployment.send_events([(user_id, "popular-1400") for user_id in ("outsider", "visitor")])
    fields = create_fields(filter={"category": "rare"})
    assert deployment.get_items("reader", sources=1, **fields) == expected[:1]
    assert [item for item in deployment.get_items("reader", **fields) if item != "item-499"] == expected[1:]


def test_value_with_more_items_than_members_keeps_its_best_and_stays_full_as_items_leave(deploy):
    deployment, fields = deploy(), create_fields(filter={"country": "DE"}, sources="fallback", count=1000)
    new_items = [f"new-{number}" for number in range(2 * MAX_MEMBER_COUNT)]
    deployment.set_attributes(
        {item_id: {"country": ["DE"]} for item_id in [*new_items, "popular-1001", "popular-1000"]}
    )
    deployment.send_events([(user_id, new_items[-1]) for user_id in ("outsider", "visitor")])
    assert deployment.get_items("reader", **fields)[:3] == [new_items[-1], "popular-1000", "popular-1001"]
    deployment.set_attributes({item_id: {"country": []} for item_id in new_items[:-990]})
    assert set(deployment.get_items("reader", **fields)) == {*new_items[-990:], "popular-1000", "popular-1001"}


def test_max_per_value_is_full_although_one_seller_has_nearly_all_candidates(deploy):
    deployment, items = deploy(), create_catalog_graph().items
    sellers = dict.fromkeys(items, "large") | {item_id: number // 5 for number, item_id in enumerate(items[-400:])}
    deployment.set_attributes({item_id: {"seller": [seller]} for item_id, seller in sellers.items()})
    counts = Counter(map(sellers.get, deployment.get_items("reader", **create_fields(max_per_value={"seller": 3}))))
    assert (counts.total(), max(counts.values())) == (200, 3)


def test_item_whose_values_do_not_fit_in_memory_passes_no_filter_and_the_response_is_degraded(deploy):
    deployment = deploy(engine_options={"live_limits": LiveLimits(1 << 17)})
    deployment.set_attributes({"item-0": {"tag": ["other"], "type": ["video"]}})
    deployment.set_attributes({f"item-{number}": {"tag": [f"{number:0200}"]} for number in range(1, 499)})
    deployment.set_attributes({"item-499": {"tag": ["adult"]}})
    response = deployment.recommend("reader", **create_fields(exclude_filter={"tag": "adult"}, count=1000))
    assert response["pool_degraded"] and "item-0" in response["items"] and "item-499" not in response["items"]
    response = deployment.recommend("reader", **create_fields(filter={"type": "video"}))
    assert (response["items"], response["pool_degraded"]) == (["item-0"], False)


def test_filter_never_sees_parts_of_two_states_of_an_item(tmp_path):
    engine = LocalEngine(write_graph(create_catalog_graph(), tmp_path), tmp_path)
    writer, is_done = LiveWriter(engine.engines[0].shard, {}), threading.Event()
    engine.apply_attributes(create_attributes({"item-499": {"a": [0], "b": [1]}}))
    states = [{f"item-{number}": {"a": [value], "b": [value]} for number in range(2)} for value in (0, 1)]
    write = writer.prepare_attributes(pa.concat_tables(list(map(create_attributes, states)) * 10_000))

    def write_repeatedly():
        while not is_done.is_set():
            write()

    (thread := threading.Thread(target=write_repeatedly)).start()
    try:
        requests = [Request(b"reader", **create_fields(filter={"a": 0, "b": 1}))] * 500
        bodies = {body for _ in range(40) for body in engine.recommend(requests, NOW_MS)}
    finally:
        is_done.set()
        thread.join()
    assert {tuple(json.loads(body)["items"]) for body in bodies} == {("item-499",)}


def test_scenario_weighs_sources_and_supplies_the_options_that_a_request_omits(deploy):
    deployment = deploy()
    deployment.set_attributes({"popular-0": {"type": ["ad"]}})
    scenarios = {"b": {"count": 2, "exclude_filter": {"type": ["ad"]}, "source_weights": {"fallback": 500}}}
    assert deployment.get_items("reader", **create_fields(scenarios, count=2)) == ["item-0", "item-1"]
    assert deployment.get_items("reader", **create_fields(scenarios, scenario="b")) == ["popular-1", "popular-2"]
    assert deployment.get_items("reader", **create_fields(scenarios, scenario="b", count=1)) == ["popular-1"]


@pytest.mark.parametrize("own_values", [[], ["used"], ["used", *range(255)]])
def test_exclude_filter_adds_to_the_exclusions_of_the_scenario(deploy, own_values):
    deployment = deploy()
    deployment.set_attributes({"item-0": {"type": ["ad"]}, "item-1": {"type": ["used"]}})
    deployment.set_attributes({f"popular-{number}": {"type": [number]} for number in range(510)})
    scenarios = {"feed": {"count": 1, "exclude_filter": {"type": ["ad", *range(255, 510)]}}}
    fields = create_fields(scenarios, scenario="feed", exclude_filter={"type": own_values})
    expected = ["item-2" if own_values else "item-1"]
    assert deployment.get_items("reader", **fields) == expected
    assert deployment.engine.find_similar_items(b"seed", **fields).ids == expected


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"filter": {"a:b": "c"}}, "must not contain a colon"),
        ({"filter": {"": "c"}}, "an attribute in filter"),
        ({"filter": {"a": "é" * 129}}, "a value in filter"),
        ({"filter": {"a": [{}]}}, "got `object`"),
        ({"exclude_filter": {"a": list(range(257))}}, "number of values in exclude_filter"),
        ({"max_per_value": {"a": 0}}, "max_per_value"),
        ({"scenario": "b", "scenarios": {"a": {}}}, r"scenario must be among \['a'\]"),
        ({"scenarios": {"a": {"cont": 5}}}, "scenarios.a.*unknown field `cont`"),
        ({"scenarios": {"a": {"source_weights": {"u2i2i": -1}}}}, "scenarios.a.source_weights.u2i2i"),
    ],
)
def test_invalid_option_is_refused_with_its_cause(options, message):
    with pytest.raises(InvalidInputError, match=message):
        create_fields(**options)

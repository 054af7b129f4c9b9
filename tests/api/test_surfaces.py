import json
import random
import tomllib
import urllib.request
from collections import Counter
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from coengage import Client, InvalidInputError, Recommender
from tests.support.cluster import LocalCluster, run_cli

PAGE = (Path(__file__).parents[2] / "docs" / "surfaces.md").read_text()
SCRIPT, CONFIG_TEXT = (PAGE.split(f"```{language}")[1].split("```")[0] for language in ("python", "toml"))
CONFIG = tomllib.loads(CONFIG_TEXT)
CONFIG["scenarios"]["outdoor"] = {"exclude_filter": {"category": ["cooking"]}}
ITEMS = {
    item_id: {
        "item_id": item_id,
        "category": ("camping", "hiking", "cooking")[number % 3],
        "country": ["FR", "DE"][: 1 + number % 2],
        "seller": number % 7,
    }
    for number, item_id in enumerate(["tent", *map(str, range(199))])
}
EVENTS = [
    {"user_id": user_id, "item_id": item_id, "event_type": "purchase"}
    for user_id in ["ana", *range(200)]
    for item_id in random.Random(user_id).sample(list(ITEMS), 12)
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("surfaces"), CONFIG, replicas=1, storage_nodes=1, workers=1) as cluster:
        with Client(cluster.endpoints) as client:
            client.upsert_items(list(ITEMS.values()))
            client.send_events(EVENTS, backfill=True)
            client.build()
        yield cluster


def get_values(result, name):
    return [ITEMS[item_id][name] for item_id in result.items]


def check_page(script, **names):
    exec(script, names)
    for name, count in {"first_page": 10, "second_page": 10, "category_page": 20, "product_page": 5, "cart": 5}.items():
        assert get_values(names[name], "country") == [["FR", "DE"]] * count
    assert set(names["first_page"].items).isdisjoint(names["second_page"].items)
    assert max(Counter(get_values(names["first_page"], "seller")).values()) == 2
    assert set(get_values(names["category_page"], "category")) == {"camping"}
    assert "camping" not in get_values(names["cart"], "category")


def test_page_runs_on_a_cluster(cluster):
    check_page(SCRIPT.replace("http://127.0.0.1:8400", cluster.url))


def test_page_runs_on_a_saved_recommender(tmp_path):
    Recommender.fit(EVENTS, CONFIG, items=list(ITEMS.values())).save(tmp_path)
    check_page(SCRIPT.replace("from coengage import Client", ""), Client=lambda _: Recommender.load(tmp_path))


def test_every_server_and_interface_applies_the_same_options(cluster):
    options = {
        "filter": {"category": ["camping", "hiking"], "country": "DE"},
        "exclude_filter": {"seller": [3]},
        "max_per_value": {"seller": 4},
    }
    pairs = ["filter=category:camping", "filter=category:hiking", "filter=country:DE"]
    pairs += ["exclude_filter=seller:3", "max_per_value=seller:4"]
    command = run_cli(
        "recommend", "ana", "--json", "--url", cluster.url, *("--" + pair.replace("_", "-") for pair in pairs)
    )
    expected = json.loads(command.stdout)["items"]
    assert Counter(ITEMS[item_id]["seller"] for item_id in expected) == dict.fromkeys([0, 1, 2, 4, 5, 6], 4)
    for endpoint in cluster.endpoints:
        with Client(endpoint) as client:
            for _ in range(3):  # Kernels match the repetitions.
                recommended, similar = (
                    json.loads(client.send_request("GET", "&".join([target, *pairs])))["items"]
                    for target in ("/v1/recommendations?user_id=ana", "/v1/similar-items?item_id=tent")
                )
                assert recommended == client.recommend("ana", **options).items == expected
                assert 0 < len(similar) <= 24 and similar == client.get_similar_items("tent", **options).items
                assert len(client.recommend("ana", 100).items) == 100
            assert client.recommend_batch([0, "ana"], **options)[1].items == expected
            assert client.explain("ana", **options)["items"] == expected
            with pytest.raises(InvalidInputError, match="scenario must be among"):
                client.recommend("ana", scenario="unknown")


def test_exclude_filter_adds_to_that_of_the_scenario_on_every_server(cluster):
    for endpoint in cluster.endpoints:
        with Client(endpoint) as client:
            for excluded, expected in [("camping", "hiking"), ("hiking", "camping")] * 2:  # Kernels match repetitions.
                target = f"/v1/recommendations?user_id=ana&scenario=outdoor&exclude_filter=category:{excluded}"
                result = client.recommend("ana", scenario="outdoor", exclude_filter={"category": excluded})
                assert json.loads(client.send_request("GET", target))["items"] == result.items
                assert set(get_values(result, "category")) == {expected}


def test_metrics_count_the_responses_and_sources_of_a_scenario(cluster, monkeypatch):
    monkeypatch.setattr("coengage.client.async_client.READ_HEDGE_SECONDS", 1000)  # A hedge would add a response.
    with Client(cluster.url) as client:
        results = [client.recommend(user_id, scenario="feed-b") for user_id in range(6)]
        results.append(client.recommend("ana", 15, scenario="feed-b"))
    totals = Counter()
    for endpoint in cluster.endpoints:
        with urllib.request.urlopen(f"{endpoint}/metrics") as response:
            families = text_string_to_metric_families(response.read().decode())
        for name, labels, value, *_ in (sample for family in families for sample in family.samples):
            if labels.get("scenario") == "feed-b":
                totals[labels.get("source", name.removeprefix("coengage_scenario_"))] += value
    masks = [mask for result in results for mask in result.sources]
    expected = {name: sum(mask >> bit & 1 for mask in masks) for bit, name in enumerate(["u2i2i", "u2u2i", "fallback"])}
    assert totals == Counter(expected, responses_total=7, short_responses_total=1, items_total=74)

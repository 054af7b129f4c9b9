"""Attributes and hidden items through the commands, the client, HTTP and `Recommender`."""

import signal

import httpx
import pytest

from coengage import Client, InvalidInputError, Recommender
from coengage.core.errors import CorruptFileError
from coengage.core.results import Item
from coengage.roles.server.app.item_routes import PAGE_ID_COUNT
from tests.support.cluster import LocalCluster, run_cli
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.sample_events import generate_group_events
from tests.support.waiting import wait_until

CONFIG = {"ranking": {"tune": False}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    config = CONFIG | {"serving": {"processes": 1}}
    with LocalCluster(tmp_path_factory.mktemp("cluster"), config, storage_nodes=1, workers=1, replicas=1) as cluster:
        with Client(cluster.url) as client:
            client.send_events(generate_group_events(), backfill=True)
            client.build()
        yield cluster


@pytest.fixture(params=["client", "recommender"])
def service(request):
    if request.param == "recommender":
        return Recommender.fit(generate_group_events(), CONFIG)
    return Client(request.getfixturevalue("cluster").endpoints)


def test_upserts_replace_single_attributes(service):
    assert service.get_item("tent") == Item("tent", {}, registered=False, hidden=False)
    service.upsert_items({"item_id": "tent", "category": "camping", "country": ["DE", "FR"], "seller": 12})
    updates = [{"item_id": "tent", "country": [index], "seller": None} for index in range(140_000)]
    assert service.upsert_items(updates).accepted == len(updates)
    assert service.get_item("tent").attributes == {"category": ["camping"], "country": ["139999"]}
    assert service.upsert_items([]).accepted == 0
    with pytest.raises(InvalidInputError, match="at most 32 attribute names"):
        service.upsert_items({"item_id": "tent"} | {f"name-{index}": "x" for index in range(30)})


def test_hidden_items_are_listed(service):
    item_ids = [f"é &{index}" for index in range(PAGE_ID_COUNT + 2)]
    service.hide_items(item_ids)
    service.unhide_items(item_ids[0])
    assert service.list_hidden_items() == sorted(item_ids[1:]) and service.get_item(item_ids[1]).hidden
    service.unhide_items(item_ids)
    assert service.list_hidden_items() == []


def test_commands_read_files(cluster, tmp_path):
    (path := tmp_path / "items.csv").write_text('sku;title;country\n007;Stove;DE|NA\n"a,""b";Lamp;\n')
    options = "--item-column", "sku", "--attributes", "country", "--list-separator", "|"
    assert cluster.run_command("import-items", path, *options)["accepted"] == 2
    assert cluster.run_command("get-item", "007")["attributes"] == {"country": ["DE", "NA"]}
    cluster.run_command("hide", "null", "--file", path, "--item-column", "sku")
    (path := tmp_path / "hidden.txt").write_text(run_cli("list-hidden", "--url", cluster.url).stdout)
    assert path.read_text() == '007\na,"b\nnull\n'
    cluster.run_command("unhide", "--file", path)
    assert cluster.run_command("list-hidden") == {"item_ids": []}


def test_unhide_reads_the_listed_ids_with_padding_and_invisible_characters(cluster, tmp_path):
    item_ids = sorted(["lamp", "A-5  ", " 12", "stove\xa0XL", "\u8336\u3000S", "a\u200db", "item_id"])
    (path := tmp_path / "ids.txt").write_text("".join(f"{item_id}\n" for item_id in item_ids))
    cluster.run_command("hide", "--file", path, "--id-format", "text")
    assert cluster.run_command("list-hidden") == {"item_ids": item_ids}
    path.write_text(run_cli("list-hidden", "--url", cluster.url).stdout)
    cluster.run_command("unhide", "--file", path)
    assert cluster.run_command("list-hidden") == {"item_ids": []}


def test_invalid_row_refuses_the_whole_request(cluster):
    url = f"{cluster.url}/v1/items"
    problem = httpx.post(url, json=[{"item_id": "unsaved", "country": "DE"}, {"item_id": 1, "country": {}}]).json()
    assert (problem["status"], problem["row"], problem["field"]) == (400, 1, "country")
    assert not httpx.get(url, params={"item_id": "unsaved"}).json()["registered"]
    assert httpx.post(url, json=[]).json()["accepted"] == 0


def test_servers_keep_attributes_across_versions_and_restarts(cluster):
    def wait_for_items(*item_ids):
        for client in clients:
            wait_until(
                lambda client=client: set(client.recommend("unknown", filter={"country": "JP"}).items) == set(item_ids),
                f"the items {item_ids}",
            )

    def move_value(from_id, to_id):
        clients[0].upsert_items([{"item_id": from_id, "country": None}, {"item_id": to_id, "country": "JP"}])

    clients = [Client(url, timeout=60) for url in cluster.endpoints]
    clients[0].upsert_items([{"item_id": item_id, "country": "JP"} for item_id in ("sku-1-1", "upload")])
    clients[0].send_events([{"user_id": f"user-1-{index}", "item_id": "upload"} for index in range(10)])
    clients[0].build()
    move_value("sku-1-1", "sku-2-1")
    wait_for_items("sku-2-1", "upload")
    move_value("upload", "sku-3-1")
    clients[0].rollback()
    wait_for_items("sku-2-1", "sku-3-1")
    cluster.signal_node("server-0", signal.SIGKILL)
    wait_for_items("sku-2-1", "sku-3-1")


def test_build_puts_attributes_into_the_version_and_releases_unused_names(cluster):
    client = Client(cluster.url, timeout=60)
    client.upsert_items([{"item_id": item_id, "Colour": "red", "shape": "round"} for item_id in ("sku-1-1", "ball")])
    client.upsert_items([{"item_id": item_id, "Colour": None} for item_id in ("sku-1-1", "ball")])
    with pytest.raises(InvalidInputError, match="differ only in case"):
        client.upsert_items({"item_id": "ball", "colour": "red"})
    client.build()
    build_id = client.get_status()["build"]["build_id"]  # Older builds' directories vanish during a search.
    assert list(cluster.data_directory.glob(f"worker-*/files/{build_id}/attribute-cells/*"))
    assert set(client.recommend("unknown", filter={"shape": "round"}).items) == {"sku-1-1", "ball"}
    client.upsert_items({"item_id": "ball", "colour": "red"})
    wait_until(lambda: client.recommend("unknown", filter={"colour": "red"}).items == ["ball"], "the upsert")


def test_saved_recommender_keeps_attributes_and_hides(tmp_path):
    items = [{"item_id": item_id, "kind": "rare"} for item_id in ("sku-1-1", "sku-2-1", "sku-3-1")]
    recommender = Recommender.fit(generate_group_events(), CONFIG, items=items)
    recommender.save(tmp_path)
    recommender = Recommender.load(tmp_path)
    recommender.upsert_items({"item_id": "sku-1-1", "kind": None})
    recommender.hide_items("sku-2-1")
    recommender.save(tmp_path)
    loaded = Recommender.load(tmp_path)
    assert loaded.recommend("unknown", filter={"kind": "rare"}).items == ["sku-3-1"]
    assert loaded.get_item("sku-1-1").attributes == {}
    assert loaded.get_item("sku-2-1") == Item("sku-2-1", {"kind": ["rare"]}, registered=True, hidden=True)
    (path,) = tmp_path.glob("attributes-*")
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(CorruptFileError, match="attributes-"):
        Recommender.load(tmp_path)


def test_only_the_request_with_a_misspelled_attribute_is_refused(cluster):
    client = Client(cluster.url, timeout=60)
    client.upsert_items({"item_id": "sku-4-1", "country": "SE"})
    wait_until(lambda: client.recommend(seed_items=["sku-1-1"], filter={"country": "SE"}).items, "the upsert")
    targets = [
        f"/v1/recommendations?user_id={user_id}&exclude_filter={name}:SE"
        for user_id in range(8)
        for name in ("country", "Country", "other")
    ]
    with HttpSocket(httpx.URL(cluster.url).port) as connection:

        def get_statuses(depth):
            statuses = []
            for start in range(0, len(targets), depth):
                connection.send_bytes(b"".join(map(encode_request, targets[start : start + depth])))
                statuses += [connection.read_response().status for _ in range(depth)]
            return statuses

        assert get_statuses(1) == get_statuses(len(targets)) == [200, 400, 200] * 8

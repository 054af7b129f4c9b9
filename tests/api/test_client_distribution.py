"""The files and dependencies of coengage-client, in an interpreter that sees no other package."""

import datetime
import importlib.util
import json
import shutil
import subprocess
import sys
import tomllib
import uuid
from decimal import Decimal
from pathlib import Path
from unittest.mock import AsyncMock

import numpy as np
import pytest

from coengage import BatchTooLargeError, Client, InvalidEventError, InvalidInputError
from coengage.client.json_events import BATCH_ROW_COUNT, send_json_events
from coengage.events.decoding import decode_events
from coengage.events.schema import UNKNOWN_TIMESTAMP
from coengage.events.tables import read_event_table
from coengage.events.timestamps import get_time_ms
from tests.support.cluster import LocalCluster

ROOT_DIRECTORY = Path(__file__).parents[2]
PROJECT_DIRECTORY = ROOT_DIRECTORY / "deploy" / "client"
PROJECT = tomllib.loads((PROJECT_DIRECTORY / "pyproject.toml").read_text())
EVENT = {"user_id": "ana", "item_id": "tent"}
APPLICATION = """
import importlib.util, sys
from coengage import *

assert not importlib.util.find_spec("numpy")
with Client(sys.argv[1], timeout=60) as client:
    events = [{"user_id": user, "item_id": item} for user, item in [("ana", "tent"), ("ana", 7), ("ben", "tent")]]
    assert client.send_events(events).accepted == 3
    client.build()
    assert client.recommend("ben").items[0] == client.recommend_batch(["ben"])[0].items[0] == "7"
    assert client.get_similar_items("tent").items == ["7"]
    assert client.hide_items("tent").accepted == 1 and client.list_hidden_items() == ["tent"]
    assert client.upsert_items({"item_id": 7, "country": ("DE", "FR"), "seller": 12}).accepted == 1
    assert client.get_item(7).attributes == {"country": ["DE", "FR"], "seller": ["12"]}
    try:
        client.send_events(events * 400 + [{"user_id": "ana", "item_id": ""}], backfill=True)
    except InvalidEventError as error:
        print(error)
try:
    from coengage import Recommender
except ImportError as error:
    print(error)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("client"), shards=1, replicas=1, storage_nodes=1, workers=1) as cluster:
        yield cluster


async def decode_sent_events(events, max_row_count=BATCH_ROW_COUNT, **read_options):
    rows = []

    async def send(request):
        batch = decode_events(request.body, request.content_type, None, UNKNOWN_TIMESTAMP)
        if len(batch) > max_row_count:
            raise BatchTooLargeError
        rows.extend(batch.to_pylist())
        return json.dumps({"accepted": len(batch), "offset": len(rows)}).encode()

    assert (await send_json_events(send, events, True, None, read_options)).accepted == len(rows)
    return rows


def test_requirements_are_those_of_the_full_distribution():
    full, client = tomllib.loads((ROOT_DIRECTORY / "pyproject.toml").read_text())["project"], PROJECT["project"]
    assert {*client["dependencies"], *client["optional-dependencies"]["tables"]} <= set(full["dependencies"])
    assert client["requires-python"] == full["requires-python"]


def test_application_needs_only_the_distribution(cluster, tmp_path):
    for source, target in PROJECT["tool"]["hatch"]["build"]["targets"]["wheel"]["force-include"].items():
        (tmp_path / target).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(PROJECT_DIRECTORY / source, tmp_path / target)
    for requirement in PROJECT["project"]["dependencies"]:
        name = requirement.partition(">=")[0]
        (tmp_path / name).symlink_to(Path(importlib.util.find_spec(name).origin).parent)
    command = [sys.executable, "-S", "-E", "-c", APPLICATION, cluster.url]  # -S leaves out site-packages.
    event_error, import_error = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=600).splitlines()
    assert event_error.startswith("row 1200, field item_id: ") and "row 200" not in event_error
    assert import_error == "to use Recommender, install coengage instead of coengage-client"


async def test_repeated_request_saves_equal_events(cluster):
    with Client(cluster.url, timeout=60) as client:

        async def send_twice(request):
            client.send_request(request.method, request.target, request.body)
            return client.send_request(request.method, request.target, request.body)

        events = [{"user_id": "cleo", "item_id": "new"}, {"user_id": "cleo", "item_id": "old", "created_at": 1.7e9}]
        await send_json_events(send_twice, events, False, None, {}, AsyncMock(return_value=get_time_ms()))
        saved_events, offset = [], 0
        while offset is not None:
            query = json.dumps({"user_id": "cleo", "after_offset": offset}).encode()
            page = json.loads(client.send_request("POST", "/v1/users/export", query))
            saved_events, offset = saved_events + page["events"], page["next_offset"]
    assert len(saved_events) >= 4  # A hedged request adds copies.
    (_, new_timestamp), (_, old_timestamp) = sorted({(event["item_id"], event["timestamp"]) for event in saved_events})
    assert old_timestamp == 1_700_000_000_000 < new_timestamp


@pytest.mark.parametrize(
    "fields",
    [
        *({"item_id": value} for value in (7, "007", "zoë", 7.0, np.int64(7), Decimal("12.0"), uuid.UUID(int=1))),
        {"timestamp": datetime.datetime(2024, 3, 15, 1, 2, 3, 456000)},
        {"timestamp": datetime.datetime(2024, 3, 15, tzinfo=datetime.timezone(datetime.timedelta(hours=2)))},
        {"timestamp": float("nan"), "event_type": None},
        {"created_at": 1_700_000_000.5, "eventType": "like"},
        {"other": object(), 3: b"bytes"},
    ],
)
async def test_events_equal_those_of_the_full_client(fields):
    assert await decode_sent_events(EVENT | fields) == read_event_table([EVENT | fields]).to_pylist()


@pytest.mark.parametrize("value", [b"bytes", True, 1.5, float("inf"), "\ud800", None], ids=ascii)
async def test_invalid_id_is_reported_with_its_row_in_the_input(value):
    with pytest.raises(InvalidEventError) as error:
        await decode_sent_events([EVENT] * (BATCH_ROW_COUNT + 2) + [EVENT | {"item_id": value}])
    assert (error.value.row, error.value.field) == (BATCH_ROW_COUNT + 2, "item_id")


async def test_refused_batch_is_split():
    rows = await decode_sent_events((EVENT | {"item_id": item} for item in range(1100)), max_row_count=300)
    assert [row["item_id"] for row in rows] == list(map(str, range(1100)))


@pytest.mark.parametrize(
    ("events", "options"),
    [("events.csv", {}), ([Path("events.csv")], {}), (read_event_table(EVENT), {}), (EVENT, {"user_column": "id"})],
)
async def test_files_tables_and_options_name_the_full_distribution(events, options):
    with pytest.raises(InvalidInputError, match="install coengage instead"):
        await decode_sent_events(events, **options)

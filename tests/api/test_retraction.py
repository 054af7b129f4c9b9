"""`coengage retract` on a running cluster."""

import datetime
import json
import shlex
import signal
from unittest.mock import AsyncMock, Mock

import pytest

from coengage import Client, CoengageError, InvalidInputError, UnavailableError
from coengage.roles.server.app import retraction_routes
from tests.support.cluster import LocalCluster, run_cli, send_unhedged_events
from tests.support.sample_events import generate_group_events
from tests.support.waiting import wait_until

EVENTS = generate_group_events()
USER_IDS = ["visitor", *(f"user-0-{user}" for user in range(30))]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=2, replicas=1, storage_nodes=1, workers=1) as cluster:
        with Client(cluster.url) as client:
            client.send_events(EVENTS, backfill=True)
            client.build()
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.endpoints, timeout=60) as client:
        yield client


def create_events(item_id):
    return [{"user_id": user_id, "item_id": item_id} for user_id in USER_IDS[1:20]]


def read_responses(client):
    results = client.recommend_batch(USER_IDS, exclude_seen=False)
    return [(result.items, result.scores) for result in [*results, client.get_similar_items("sku-0-0")]]


def is_served(client, item_id):
    return any(item_id in items for items, _ in read_responses(client))


def test_responses_equal_those_of_a_log_without_the_events(cluster, client):
    expected_responses = read_responses(client)
    start_time = datetime.datetime.now(datetime.UTC).isoformat()
    event_offset = send_unhedged_events(client, create_events("wrong"))
    client.build()
    preview = cluster.run_command("retract", "--start-time", start_time, "--dry-run")
    assert preview == {"event_count": 19, "is_estimate": False, "example_item_ids": ["wrong"] * 5, "offset": None}
    assert is_served(client, "wrong") and client.list_retractions() == []
    offset = cluster.run_command("retract", "--start-time", start_time)["offset"]
    wait_until(lambda: client.get_status()["log_offset"] >= offset, "the build that the retraction starts")
    assert read_responses(client) == expected_responses
    last_offset = client.list_retractions()[0]["events"]["last_offset"]
    assert event_offset <= last_offset < offset
    assert f"--last-offset {last_offset} --start-time 20" in run_cli("retract", "--list", "--url", cluster.url).stdout
    with pytest.raises(CoengageError, match=r"predates the retraction .* --force"):
        client.rollback()
    assert cluster.run_command("rollback", "--force")["event_count"] == len(EVENTS) + 19
    assert client.rollback()["event_count"] == len(EVENTS)


def test_retraction_and_undo_change_the_live_state_without_a_build(cluster, client):
    expected_responses, log_offset = read_responses(client), client.get_status()["log_offset"]
    offset = send_unhedged_events(client, create_events("live"))
    wait_until(lambda: is_served(client, "live"), "the live events")
    cluster.signal_node("worker-0", signal.SIGSTOP)
    try:
        for undo in False, True, False:
            version = client.get_status()["version"]
            client.retract_events(first_offset=offset, last_offset=offset, undo=undo)
            wait_until(lambda version=version: client.get_status()["version"] > version, "a replayed version")
            assert is_served(client, "live") if undo else read_responses(client) == expected_responses
        assert client.get_status()["log_offset"] == log_offset
    finally:
        cluster.signal_node("worker-0", signal.SIGCONT)


def test_command_that_import_prints_retracts_only_its_own_copies(cluster, client, tmp_path):
    (path := tmp_path / "events.json").write_text(json.dumps(EVENTS[:10] + create_events("imported")))
    output = run_cli("import", path, "--url", cluster.url).stdout
    arguments = shlex.split(output.partition("To retract them: coengage ")[2])
    assert "--backfill-only" in arguments and cluster.run_command(*arguments)["event_count"] == 29
    assert client.build()["event_count"] == len(EVENTS)
    client.delete_users("user-0-1")
    cluster.run_command(*arguments, "--undo")
    assert client.build()["event_count"] == len(EVENTS) + 19 - 9


def test_retraction_of_all_events_gives_an_empty_graph(client):
    client.retract_events(first_offset=1)
    assert client.build()["event_count"] == 0 and client.recommend("user-0-0").items == []


@pytest.mark.parametrize(
    ("options", "expected_error"),
    [
        ({"backfill_only": True}, "needs a bound"),
        ({"start_time": 1_800_000_000}, "not seconds"),
        ({"first_offset": 9, "last_offset": 8}, "first_offset=9 is above last_offset=8"),
        ({"start_time": 2 * 10**12, "end_time": 10**12}, "is not before end_time"),
    ],
)
def test_invalid_range_is_refused(client, options, expected_error):
    with pytest.raises(InvalidInputError, match=expected_error):
        client.retract_events(**options)


async def test_request_that_fails_to_count_saves_no_retraction(monkeypatch):
    monkeypatch.setattr(retraction_routes, "summarize_range", AsyncMock(side_effect=UnavailableError("no archive")))
    monkeypatch.setattr(retraction_routes, "_limit_to_arrival", AsyncMock())
    context, request = AsyncMock(), Mock(received_at=0.0, concurrent_until=0.0, headers={})
    with pytest.raises(UnavailableError, match="no archive"):
        await retraction_routes.retract_events(context, request, retraction_routes.RetractionRequest(1))
    context.log_writer.append_retraction.assert_not_called()


def test_time_needs_a_zone(cluster):
    assert "needs a time zone" in run_cli("retract", "--start-time", "2027-01-31T14:30", "--url", cluster.url).stderr

"""Impressions and dislikes in a cluster and in a Recommender, with the configuration and the code of docs/feeds.md."""

import functools
import itertools
import random
import signal
import time
import tomllib
from pathlib import Path

import httpx
import pytest

from coengage import Client, Recommender
from coengage.config import parse_config
from coengage.core.errors import InvalidInputError
from tests.support.cluster import LocalCluster, send_unhedged_events
from tests.support.waiting import wait_until

PAGE = (Path(__file__).parents[2] / "docs" / "feeds.md").read_text()
CONFIG = tomllib.loads(PAGE.split("```toml")[1].split("```")[0]) | {"ranking": {"tune": False}}
DAY = 86_400
ITEM_IDS = {f"video-{number}" for number in range(60)}


def generate_clicks():
    generator = random.Random(0)
    return [
        {"user_id": f"user-{user}", "item_id": item_id, "event_type": "click", "timestamp": 1_700_000_000_000 + user}
        for user in range(200)
        for item_id in generator.sample(sorted(ITEM_IDS), 6)
    ]


def create_feedback(user_id, event_type, numbers, **fields):
    return [{"user_id": user_id, "item_id": f"video-{number}", "event_type": event_type} | fields for number in numbers]


def list_excluded(items):
    return sorted(int(item_id.removeprefix("video-")) for item_id in ITEM_IDS - set(items))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = {"shards": 2, "replicas": 2, "storage_nodes": 1, "workers": 1}
    with LocalCluster(tmp_path_factory.mktemp("feed"), CONFIG, **options) as cluster, Client(cluster.url) as client:
        client.send_events(generate_clicks() + create_feedback("critic", "dislike", [5, 6]), backfill=True)
        client.build()
        yield cluster


def read_excluded(url, user_id):
    """Return None for a response that promises nothing."""
    try:
        response = httpx.get(f"{url}/v1/recommendations", params={"user_id": user_id}, timeout=30)
    except httpx.TransportError:
        return None
    is_current = response.status_code == 200 and not response.json()["pool_degraded"]
    return {user_id: list_excluded(response.json()["items"])} if is_current else None


def wait_for_exclusions(cluster, expected):
    def are_excluded(url, user_id):
        return read_excluded(url, user_id) == {user_id: expected[user_id]}

    for url, user_id in itertools.product(cluster.endpoints, expected):
        wait_until(functools.partial(are_excluded, url, user_id), f"{expected[user_id]} for {user_id} on {url}", 300)


def check_exclusions(cluster, expected):
    """The first response of each server without a flag must be right."""
    for url in cluster.endpoints:
        for user_id, items in expected.items():
            result = wait_until(functools.partial(read_excluded, url, user_id), f"a current response of {url}", 300)
            assert result == {user_id: items}, url


def test_tutorial_runs(cluster):
    code, names = PAGE.split("```python")[1].split("```")[0], {}
    exec(code.replace("http://127.0.0.1:8400", cluster.url), names)
    names["client"].close()
    shown = names["first_page"] + names["second_page"]
    assert len(set(shown)) == 20 and len(names["third_page"]) == 10
    wait_for_exclusions(cluster, {"ana": list_excluded(ITEM_IDS - set(shown)), "session-7": []})
    assert not set(shown) & set(cluster.run_command("recommend", "ana")["items"])


def test_feedback_survives_publications_and_restarts_and_follows_retractions_and_deletions(cluster):
    users = [f"viewer-{number}" for number in range(6)]  # Both shards have some.
    expected = {"critic": [5, 6]} | {user_id: [1, 2, 3] for user_id in users}
    with Client(cluster.endpoints) as client:
        for user_id in users:
            client.send_events(
                create_feedback(user_id, "impression", [1, 2]) + create_feedback(user_id, "dislike", [3])
            )
        client.send_events(create_feedback(users[0], "impression", [9], timestamp=int(1000 * (time.time() - 2 * DAY))))
        wait_for_exclusions(cluster, expected)
        for publish_version in client.build, client.rollback:
            publish_version()
            check_exclusions(cluster, expected)

        for node in cluster.get_nodes("server"):
            cluster.signal_node(node["name"], signal.SIGKILL)
        check_exclusions(cluster, expected)

        events = create_feedback(users[1], "impression", [7]) + create_feedback(users[1], "dislike", [8])
        offset = send_unhedged_events(client, events)
        wait_for_exclusions(cluster, expected | {users[1]: [1, 2, 3, 7, 8]})
        client.retract_events(first_offset=offset, last_offset=offset)
        client.delete_users([users[2], "critic"])
        expected |= {users[2]: [], "critic": []}
        wait_for_exclusions(cluster, expected)
        client.build()
        check_exclusions(cluster, expected)


def test_recommender_keeps_the_feedback_of_its_fit(tmp_path):
    now = [1_800_000_000]
    events = generate_clicks() + create_feedback("critic", "dislike", [5], timestamp=1000)
    for numbers, age in ([1], 2 * DAY), ([2], 100), ([3], DAY // 2), ([4], -10 * DAY):
        events += create_feedback("critic", "impression", numbers, timestamp=1000 * (now[0] - age))
    fitted = Recommender.fit(events, CONFIG, clock=lambda: now[0], on_progress=None)
    assert (fitted.manifest.event_count, fitted.manifest.user_count) == (1201, 200)
    fitted.save(tmp_path)
    recommenders = fitted, Recommender.load(tmp_path, clock=lambda: now[0])
    for recommender in recommenders:
        recommender.send_events(create_feedback("critic", "dislike", [6]))
    for elapsed, expected in (0, [2, 3, 4, 5, 6]), (0.6 * DAY, [2, 4, 5, 6]), (0.6 * DAY, [5, 6]):
        now[0] += elapsed
        assert [list_excluded(recommender.recommend("critic").items) for recommender in recommenders] == [expected] * 2
    fitted.delete_users("critic")
    assert list_excluded(fitted.recommend("critic").items) == []


@pytest.mark.parametrize("event_type", ["impression", "dislike"])
def test_fit_without_engagements_gives_an_empty_graph(event_type):
    recommender = Recommender.fit(create_feedback("critic", event_type, [1]), CONFIG, on_progress=None)
    assert recommender.recommend("critic").items == []


@pytest.mark.parametrize(
    ("durations", "message"),
    [({"click": "1h"}, "need a weight of 0"), ({"view": "1h"}, "need a weight of 0"), ({"impression": "366d"}, "365d")],
)
def test_invalid_seen_durations_are_refused(durations, message):
    with pytest.raises(InvalidInputError, match=message):
        parse_config({"events": CONFIG["events"] | {"seen_durations": durations}})

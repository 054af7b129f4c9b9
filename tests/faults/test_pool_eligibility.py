"""Guarantee 4 from a client's side, for users who all share one queue."""

import contextlib
import itertools
import re
import signal
import time

import pytest

from coengage import Client, UnavailableError
from tests.faults import dataset
from tests.support.cluster import LocalCluster
from tests.support.waiting import wait_until

QUEUE_CAPACITY = 1023


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = {"shards": 1, "replicas": 2, "storage_nodes": 1, "workers": 1}
    with LocalCluster(tmp_path_factory.mktemp("pool"), dataset.CONFIGS["flag"], **options) as cluster:
        with Client(cluster.url) as client:
            client.send_events(dataset.generate_base_events(), backfill=True)
            client.build()
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.url, timeout=60) as client:
        yield client


def activate_users(client, group, user_count):
    """New users with the same first item share a cluster, and with the same top 4 hash bits also a queue."""
    user_ids = (f"active-{group}-{index}" for index in itertools.count())
    user_ids = list(itertools.islice((user for user in user_ids if dataset.hash_text(user) >> 60 == group), user_count))
    client.send_events([{"user_id": user_id, "item_id": f"item-{group}-0"} for user_id in user_ids])
    client.send_events([{"user_id": user_id, "item_id": user_id} for user_id in user_ids])
    return user_ids


def find_ineligible_users(client, user_ids):
    """Return the users whose item no request of these users draws, or None if a response reports degradation."""
    responses = client.recommend_batch(user_ids, 1000, sources="u2u2i", exclude_seen=False)
    if any(response.pool_degraded for response in responses):
        return None
    scores = (pair for response in responses for pair in zip(response.items, response.scores, strict=True))
    return set(user_ids) - {item for item, score in scores if score > dataset.MIN_POOL_SCORE}


def check_first_undegraded_responses(client, user_ids):
    def check_responses():
        with contextlib.suppress(UnavailableError):
            ineligible_users = find_ineligible_users(client, user_ids)
            assert not ineligible_users
            return ineligible_users is not None

    wait_until(check_responses, "responses without pool_degraded")


def test_bot_evicts_no_user_from_an_overflowing_queue(client):
    bot_id, *user_ids = activate_users(client, 0, 200)
    client.send_events([{"user_id": bot_id, "item_id": f"bot-{index}"} for index in range(5 * QUEUE_CAPACITY)])
    time.sleep(dataset.POOL_MAX_LAG)
    check_first_undegraded_responses(client, user_ids)
    client.build()
    check_first_undegraded_responses(client, user_ids)


def test_server_killed_during_its_replay_is_degraded_until_every_user_is_eligible(cluster, client):
    with Client(cluster.endpoints[1]) as other_client:

        def get_server_status():
            return next(node for node in other_client.get_status()["nodes"] if node["name"] == "server-0")

        cluster.signal_node("server-0", signal.SIGSTOP)
        other_client.send_events([{"user_id": index % 100, "item_id": index} for index in range(300_000)])
        wait_until(lambda: get_server_status()["state"] == "down", "the expiry of the server's lease")
        cluster.signal_node("server-0", signal.SIGKILL)
        wait_until(lambda: re.search("mapped|ready", get_server_status()["detail"]), "the start of the replay")
        cluster.signal_node("server-0", signal.SIGKILL)
        check_first_undegraded_responses(client, activate_users(other_client, 1, 200))


def test_eviction_from_a_full_queue_is_reported(client):
    user_ids = activate_users(client, 2, QUEUE_CAPACITY + 1)
    time.sleep(dataset.POOL_MAX_LAG)
    assert all(response.pool_degraded for response in client.recommend_batch(user_ids))
    other_user_ids = [f"user-{group}-0" for group in range(dataset.GROUP_COUNT)]
    wait_until(
        lambda: not all(response.pool_degraded for response in client.recommend_batch(other_user_ids)),
        "another cluster's response without pool_degraded",
    )

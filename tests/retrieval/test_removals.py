"""Deletions on graphs of earlier format versions, and in the queues that users share."""

import numpy as np
import pytest

from coengage.index import histories, shard_files
from coengage.migrations.serving_files import VERSION_2_HISTORY_LIMIT
from coengage.retrieval.requests import U2U2I
from tests.support.serving_files import Graph

USER_IDS = [f"user-{number}" for number in range(20)]


@pytest.fixture
def omit_appendixes(monkeypatch):
    """Write the rows of format version 4."""
    monkeypatch.setattr(
        "coengage.index.encoders.encode_histories", lambda entries, *_: histories.encode_histories(entries)
    )


@pytest.fixture
def omit_degrees(omit_appendixes, monkeypatch):
    """Load the arrays that the conversion of format version 2 returns."""
    decode_file = shard_files._decode_file

    def decode_converted_file(*arguments):
        arrays = decode_file(*arguments)
        if "item_ids.codes" in arrays:
            arrays["item_ids.codes"] = arrays["item_ids.codes"][:, :1].copy()
        if "histories.data" in arrays:
            rows = np.split(arrays["histories.data"], arrays["histories.offsets"])[1:-1]
            items = [np.split(row[histories.HISTORY_HEADER_SIZE :].view(np.uint32), 2)[0] for row in rows]
            arrays["histories.items"] = np.concatenate([np.zeros(0, np.uint32), *items])
            arrays["histories.full_count"] = [sum(len(row) >= VERSION_2_HISTORY_LIMIT for row in items)]
        return arrays | {"history_limit": [VERSION_2_HISTORY_LIMIT]}

    monkeypatch.setattr(shard_files, "_decode_file", decode_converted_file)


def create_graph(heavy_item_count):
    heavy_items = [f"heavy-{number}" for number in range(heavy_item_count)]
    entries = {user_id: [("shared", 1, 0)] for user_id in USER_IDS} | {"heavy": [(item, 1, 0) for item in heavy_items]}
    return Graph(["shared", *heavy_items], entries, popular={"shared": 1})


@pytest.mark.parametrize("heavy_item_count", [10, VERSION_2_HISTORY_LIMIT])
def test_users_of_all_shards_are_counted_without_degrees(omit_degrees, deploy, heavy_item_count):
    deployment = deploy(create_graph(heavy_item_count))
    deployment.delete_users(USER_IDS[1:])
    response = deployment.recommend("visitor")
    assert (response["items"], response["pool_degraded"]) == (["shared"], False)
    deployment.delete_users(USER_IDS)
    response = deployment.recommend("visitor")
    # The truncated part of a history may have the item.
    assert (response["items"], response["pool_degraded"]) == ([], heavy_item_count == VERSION_2_HISTORY_LIMIT)


def test_deletion_of_a_truncated_history_sets_the_flag_on_all_shards(omit_appendixes, deploy):
    deployment = deploy(create_graph(histories.HISTORY_LIMIT + 1))
    for deleted_users, expected in (USER_IDS, False), (["heavy"], True):
        deployment.delete_users(deleted_users)
        assert {deployment.recommend(user_id)["pool_degraded"] for user_id in USER_IDS} == {expected}


def test_deletion_keeps_other_users_entries_in_the_first_level_queue(deploy):
    idle_users = [f"idle-{number}" for number in range(500)]
    deployment = deploy(
        Graph(["old"], {user: [] for user in ["reader", *USER_IDS, *idle_users]}, user_codes={"reader": [1]})
    )
    deployment.send_events([(user_id, f"own-{user_id}") for user_id in USER_IDS])
    expected = deployment.get_items("reader", sources=U2U2I)
    deployment.delete_users(idle_users)
    assert deployment.get_items("reader", sources=U2U2I) == expected != []

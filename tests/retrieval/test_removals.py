"""Deletions on graphs of earlier format versions, and in the queues that users share."""

import numpy as np
import pytest

from coengage.index import encoders
from coengage.index.formats import NO_INDEX
from coengage.index.histories import HISTORY_LIMIT, HistoryHeader, encode_histories
from coengage.jit.types import get_field_offset
from coengage.migrations.history_rows import VERSION_2_HISTORY_LIMIT
from coengage.retrieval.requests import U2U2I
from tests.support.serving_files import Graph

USER_IDS = [f"user-{number}" for number in range(20)]


def patch_histories(monkeypatch, convert_table):
    """Pass the arrays of each history table that is written, and the items of its rows, through `convert_table`."""

    def encode_table(entries, *arguments):
        return convert_table(encode_histories(entries, *arguments), entries.items.values, entries.offsets.values)

    monkeypatch.setattr("coengage.index.encoders.encode_histories", encode_table)


def mark_truncated(table, is_truncated):
    table["data"][table["offsets"][:-1] + get_field_offset(HistoryHeader, "is_truncated")] = is_truncated
    return table


@pytest.fixture
def write_version_4_rows(monkeypatch):
    """Write the flags that the conversion of format version 4 sets."""
    patch_histories(monkeypatch, lambda table, _, offsets: mark_truncated(table, np.diff(offsets) >= HISTORY_LIMIT))


@pytest.fixture
def omit_degrees(monkeypatch):
    """Write the arrays that the conversion of format version 2 returns."""

    def add_items(table, items, offsets):
        is_truncated = np.diff(offsets) >= VERSION_2_HISTORY_LIMIT
        return mark_truncated(table, is_truncated) | {"items": items, "full_count": np.array([is_truncated.sum()])}

    patch_histories(monkeypatch, add_items)
    encode_common, encode_item_ids = encoders.encode_common, encoders.encode_item_ids
    monkeypatch.setattr(
        encoders,
        "encode_common",
        lambda **fields: encode_common(**fields) | {"history_limit": np.array([VERSION_2_HISTORY_LIMIT])},
    )
    monkeypatch.setattr(
        encoders, "encode_item_ids", lambda *columns: encode_item_ids(*columns[:3], np.full_like(columns[3], NO_INDEX))
    )


def create_graph(heavy_item_count):
    heavy_items = [f"heavy-{number}" for number in range(heavy_item_count)]
    entries = {user_id: [("shared", 1, 0)] for user_id in USER_IDS} | {"heavy": [(item, 1, 0) for item in heavy_items]}
    return Graph(["shared", *heavy_items], entries, popular={"shared": 1})


@pytest.mark.parametrize("heavy_item_count", [10, VERSION_2_HISTORY_LIMIT])
def test_deletion_without_degrees_is_exact_or_flagged(omit_degrees, deploy, heavy_item_count):
    deployment = deploy(create_graph(heavy_item_count))
    deployment.delete_users(USER_IDS[1:])
    response, is_sharded = deployment.recommend("visitor"), len(deployment.engine.engines) > 1
    # A shard counts only its own users, so it can't tell whether the item has others.
    assert (response["items"], response["pool_degraded"]) == (([], True) if is_sharded else (["shared"], False))
    deployment.delete_users(USER_IDS)
    response = deployment.recommend("visitor")
    # The truncated part of a history may have the item.
    assert (response["items"], response["pool_degraded"]) == (
        [],
        is_sharded or heavy_item_count == VERSION_2_HISTORY_LIMIT,
    )


def test_deletion_of_a_truncated_history_sets_the_flag_on_all_shards(write_version_4_rows, deploy):
    deployment = deploy(create_graph(HISTORY_LIMIT + 1))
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

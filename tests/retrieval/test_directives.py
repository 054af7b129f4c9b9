import numpy as np
import pyarrow as pa

from coengage.core.ids import hash_ids
from coengage.core.memory_division import LiveLimits
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I, Request
from tests.support.serving_files import create_catalog_graph


def test_hidden_items_are_absent_from_every_route_until_unhidden(deploy):
    deployment = deploy()
    deployment.send_events([(f"user-{number}", "trend") for number in range(20)])
    expected = deployment.recommend("reader")
    hidden = [*expected["items"], "other-seed"]
    assert {"trend", "item-0", "popular-0"} <= set(hidden)
    deployment.hide_items(hidden * 2)
    for user_id in ("reader", "unknown"):
        items = deployment.get_items(user_id)
        assert len(items) == 200 and not set(items) & set(hidden)
    similar_items = deployment.engine.find_similar_items(b"seed", 10).ids
    assert len(similar_items) == 10 and not set(similar_items) & set(hidden)
    assert deployment.engine.find_similar_items(b"other-seed", 10).ids == ["item-499", "seed"]
    deployment.hide_items([*hidden, "never-hidden"], is_hidden=False)
    assert deployment.recommend("reader") == expected


def test_explanation_names_no_hidden_item(deploy):
    deployment = deploy()
    deployment.hide_items(["seed"])
    explanation = deployment.engine.explain(Request(b"reader", seed_items=[b"other-seed"]), 0)
    assert explanation["seeds"] == ["other-seed"]
    assert set().union(*explanation["reasons"]) == {"other-seed"}


def test_item_can_be_hidden_before_its_first_event(deploy):
    deployment = deploy()
    deployment.hide_items(["new-item"])
    deployment.send_events([("user-0", "new-item"), ("user-1", "visible")])
    assert deployment.get_items("reader", sources=U2U2I) == ["visible"]


def test_hides_apply_after_hidden_items_have_filled_the_live_state(deploy):
    deployment, hidden = (
        deploy(engine_options={"live_limits": LiveLimits(1 << 18)}),
        [f"new-{number}" for number in range(5000)],
    )
    deployment.send_events([("user-0", "visible"), ("user-1", "hidden-last")])
    deployment.hide_items([*hidden, "item-0", "hidden-last"])
    assert not deployment.recommend("reader")["pool_degraded"]
    deployment.send_events([("user-0", hidden[0]), ("user-1", hidden[-1])])
    assert deployment.get_items("reader", sources=U2U2I) == ["visible"]
    assert deployment.get_items("reader", sources=U2I2I)[0] == "item-1"


def test_item_leaves_with_its_last_user_and_returns_with_a_new_one(deploy):
    graph = create_catalog_graph()
    graph.histories |= {user_id: [("item-0", 1, 0)] for user_id in ("user-0", "user-1")}
    graph.item_lists["item-0"] = {"item-1": 1}
    deployment = deploy(graph)

    def list_appearances():
        similar_items = [deployment.engine.find_similar_items(item_id, 9).ids for item_id in (b"seed", b"item-0")]
        return ["item-0" in deployment.get_items("reader"), "item-0" in similar_items[0], bool(similar_items[1])]

    deployment.send_events([("live-user", "item-0")])
    for user_id in ("user-0", "user-1", "live-user"):
        assert all(list_appearances())
        deployment.delete_users([user_id, user_id])
    assert not any(list_appearances())
    deployment.send_events([("user-2", "item-0")])
    assert all(list_appearances())


def find_colliding_ids():
    """Return two IDs with the same slot, and the same first bucket in every record store."""
    ids = [f"new-{number}" for number in range(200_000)]
    keys = hash_ids(pa.array(ids)) & np.uint64(0xFF00_0000_003F_FFFF)
    order = np.argsort(keys)
    return [ids[index] for index in order[np.flatnonzero(np.diff(keys[order]) == 0)[0] :][:2]]


def test_hash_collision_keeps_the_first_hidden_item_and_live_user(deploy):
    deployment, ids = deploy(), find_colliding_ids()
    deployment.hide_items(ids)
    deployment.send_events([(user_id, "other-seed") for user_id in ids])
    deployment.send_events([("user-0", item_id) for item_id in [*ids, "visible"]])
    assert deployment.get_items("reader", sources=U2U2I) == ["visible"]
    assert [deployment.get_items(user_id, sources=U2I2I) for user_id in ids] == [["item-499", "seed"]] * 2


def test_deletion_removes_only_its_users_from_the_trending_list(deploy):
    deployment, users = deploy(), [f"user-{number}" for number in range(40)]
    deployment.send_events(zip(users, ["kept-trend"] * 20 + ["deleted-trend"] * 20, strict=True))
    assert {"kept-trend", "deleted-trend"} <= set(deployment.get_items("unknown"))
    deployment.delete_users(users[20:] + [f"inactive-{number}" for number in range(3000)])
    assert {"kept-trend", "deleted-trend"} & set(deployment.get_items("unknown")) == {"kept-trend"}


def test_deleted_user_is_unknown_and_no_source(deploy):
    deployment = deploy()
    deployment.send_events([("reader", "private"), ("new-user", "before-code")], offset=1)
    deployment.send_events([("new-user", "seed")], offset=2)
    deployment.delete_users(["reader", "new-user"], offset=3)
    for user_id in ("reader", "new-user", "user-0", "outsider"):
        assert set(deployment.recommend(user_id)["sources"]) == {FALLBACK}
    for user_id in (b"reader", b"user-0"):
        assert deployment.engine.find_similar_users(user_id, 10).ids == []


def test_deleted_user_starts_again_with_later_events(deploy):
    deployment = deploy()
    deployment.delete_users(["reader"], offset=5)
    deployment.send_events([("reader", "other-seed")], offset=6)
    assert deployment.get_items("reader", sources=U2I2I) == ["item-499"]  # Only the deleted user had "seed".

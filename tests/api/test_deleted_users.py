"""A deletion removes the items of only deleted users, and nothing else."""

from pathlib import Path

import pytest

from coengage import Recommender
from coengage.index.histories import HISTORY_LIMIT
from coengage.live.counters import LEADER_COUNT
from coengage.live.user_events import MAX_LIVE_EVENTS
from tests.support.live_events import NOW_MS

USER_IDS = [f"user-{number}" for number in range(30)]
PUBLIC_ITEMS = {f"item-{number}" for number in range(20)}
FILES_DIRECTORY = Path(__file__).parents[1] / "retrieval"


def create_events(user_ids, item_ids, age_ms=0, event_type="click"):
    """Each item is a minute older than the one before it. Without `age_ms`, the events have no timestamp."""
    return [
        {"user_id": user_id, "item_id": item_id, "event_type": event_type}
        | ({} if age_ms is None else {"timestamp": NOW_MS - age_ms - 60_000 * row})
        for user_id in user_ids
        for row, item_id in enumerate(item_ids)
    ]


def list_ids(prefix, count):
    return [f"{prefix}-{number}" for number in range(count)]


def fit_events(events, age_ms=3_600_000):
    for row, user_id in enumerate(USER_IDS):
        events = events + create_events([user_id], [f"item-{(row + step) % 20}" for step in range(5)], age_ms)
    config = {"ranking": {"tune": False, "trending_min_users": 1}}
    return Recommender.fit(events, config, clock=lambda: NOW_MS / 1000, on_progress=None)


def get_scores(recommender):
    result = recommender.recommend("visitor", count=1000)
    assert not result.pool_degraded
    return dict(zip(result.items, result.scores, strict=True))


def test_items_beyond_the_history_limit_leave():
    recommender = fit_events(create_events(["heavy"], [*list_ids("private", HISTORY_LIMIT + 300), "item-0"]))
    recommender.delete_users(["heavy"])
    assert get_scores(recommender).keys() == PUBLIC_ITEMS


def test_items_beyond_the_live_event_limit_leave():
    recommender = fit_events([])
    recommender.send_events(create_events(["user-0"], list_ids("private", 20), event_type="purchase"))
    recommender.send_events(create_events(["user-0"], ["item-1"] * 7 * MAX_LIVE_EVENTS))
    assert "private-5" in get_scores(recommender)
    recommender.delete_users(["user-0"])
    assert get_scores(recommender).keys() == PUBLIC_ITEMS
    assert recommender.get_similar_items("private-5").items == []


def test_deleting_imported_users_keeps_live_counts():
    imported_users = list_ids("imported", 5)
    recommender = fit_events(create_events(imported_users, ["trend", "rare"], None), None)
    recommender.send_events(create_events(USER_IDS[:5], ["trend"]) + create_events(["user-6"], ["rare"]))
    expected = get_scores(recommender)
    recommender.delete_users(imported_users)
    recommender.send_events(create_events(["user-7"], ["rare"]))
    recommender.delete_users(["user-7"])
    assert get_scores(recommender) == pytest.approx(expected, rel=1e-3)


def test_deletion_keeps_the_trending_counts_of_the_version():
    deleted_users = list_ids("deleted", 300)
    recommender = fit_events(create_events([*deleted_users, *USER_IDS[:5]], ["trend", "item-0"]))
    expected = get_scores(recommender)
    recommender.delete_users(deleted_users)
    assert get_scores(recommender) == expected


def test_items_of_a_deleted_bot_leave():
    """The version has no trending counts for them."""
    recommender = fit_events(create_events(["bot"], ["item-0", "private"] * 200))
    recommender.upsert_items([{"item_id": "private", "tag": "a"}])
    assert recommender.recommend("visitor", filter={"tag": "a"}).items == ["private"]
    recommender.delete_users(["bot"])
    assert recommender.recommend("visitor", filter={"tag": "a"}).items == []


def test_items_of_deleted_users_of_the_version_do_not_use_up_the_trending_list():
    spam_users, spam_ids = list_ids("spammer", 300), list_ids("spam", 3 * LEADER_COUNT)
    events = [
        event
        for row, user_id in enumerate(spam_users)
        for item_id in spam_ids[row::300]
        for event in create_events([user_id], [item_id], 0, "purchase")
    ]
    recommender = fit_events(events)
    recommender.delete_users(spam_users[1:])
    recommender.send_events(create_events(spam_users[:1], ["new"]))
    assert get_scores(recommender).keys() == {*PUBLIC_ITEMS, *spam_ids[::300], "new"}


def test_item_with_a_live_user_stays_although_another_item_holds_its_counter(monkeypatch):
    monkeypatch.setattr("coengage.live.table_layout.MAX_COUNTER_COUNT", 256)
    item_ids = list_ids("shared", 40)
    recommender = fit_events(create_events(["deleted"], item_ids))
    recommender.send_events(create_events(["remaining"], item_ids))
    recommender.send_events(create_events(USER_IDS, list_ids("other", 256)))
    recommender.delete_users(["deleted"])
    assert set(item_ids) <= get_scores(recommender).keys()


@pytest.mark.parametrize("action", ["delete", "hide"])
def test_removed_items_do_not_use_up_the_trending_list(action):
    recommender, spam_ids, item_ids = fit_events([]), list_ids("spam", 2 * LEADER_COUNT), list_ids("new", 20)
    spam_events = [event for item in spam_ids for event in create_events(list_ids(item, 20), [item], 0, "purchase")]
    recommender.send_events(spam_events)
    recommender.send_events([*map(lambda user, item: create_events([user], [item])[0], USER_IDS, item_ids)])
    assert not set(item_ids) & get_scores(recommender).keys()
    if action == "delete":
        recommender.delete_users([event["user_id"] for event in spam_events])
    else:
        recommender.hide_items(spam_ids)
    assert get_scores(recommender).keys() == PUBLIC_ITEMS | set(item_ids)
    recommender.unhide_items(spam_ids[:10])
    assert (set(spam_ids[:10]) <= get_scores(recommender).keys()) == (action == "hide")


def test_items_leave_a_graph_of_release_0_5_0():
    recommender = Recommender.load(FILES_DIRECTORY / "serving_files_v4", clock=lambda: NOW_MS / 1000)
    assert "private" in get_scores(recommender)
    recommender.delete_users(["user-0"])
    assert get_scores(recommender).keys() == PUBLIC_ITEMS


def test_items_leave_a_graph_of_release_0_4():
    recommender = Recommender.load(FILES_DIRECTORY / "serving_files_v2")
    all_items, (remaining_user, *user_ids) = (
        get_scores(recommender).keys(),
        recommender.recommend_table(count=1)["user_id"].to_pylist(),
    )
    own_items = all_items - set(recommender.recommend(remaining_user, count=1000).items)
    recommender.delete_users(user_ids)
    assert set() < get_scores(recommender).keys() == own_items < all_items


def test_more_deleted_items_than_the_table_holds_set_the_flag(monkeypatch):
    monkeypatch.setattr("coengage.live.removed_items._MAX_WORD_COUNT", 64)
    recommender = fit_events(
        create_events(["first"], list_ids("first", 40)) + create_events(["second"], list_ids("second", 40))
    )
    for user_id, is_degraded in ("first", False), ("second", True):
        recommender.delete_users([user_id])
        assert recommender.recommend("visitor").pool_degraded is is_degraded

"""A build's trending counts omit bots, so their deletion subtracts nothing."""

import pytest

from tests.api.test_deleted_users import USER_IDS, create_events, fit_events, get_scores


def test_deleting_a_bot_removes_its_items_and_keeps_the_trend_of_other_users():
    bot_events = create_events(["bot"], ["trend", "private"] * 200)
    recommender = fit_events(bot_events + create_events(USER_IDS[:5], ["trend"]))
    recommender.upsert_items([{"item_id": "private", "tag": "a"}])
    assert recommender.recommend("visitor", filter={"tag": "a"}).items == ["private"]
    expected = get_scores(recommender)["trend"]
    recommender.delete_users(["bot"])
    assert get_scores(recommender)["trend"] == pytest.approx(expected, rel=1e-3)
    assert recommender.recommend("visitor", filter={"tag": "a"}).items == []

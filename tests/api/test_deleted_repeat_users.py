"""The deletion of a user who engaged with an item on many days."""

import pytest

from tests.api.test_deleted_users import USER_IDS, create_events, fit_events, get_scores


@pytest.mark.xfail(strict=True, reason="core2-4: a removal dates all events of a user and an item at the newest")
def test_deleting_a_repeat_user_keeps_the_trend_of_other_users():
    other_events = create_events(USER_IDS[:5], ["trend"])
    events = [event for day in range(100) for event in create_events(["repeat"], ["trend", "item-0"], day * 86_400_000)]
    recommender = fit_events(events + other_events)
    recommender.delete_users(["repeat"])
    assert get_scores(recommender)["trend"] > get_scores(fit_events(other_events))["trend"] / 2

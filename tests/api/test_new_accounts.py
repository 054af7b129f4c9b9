"""New accounts weigh as little in a version's trending counts as in the live ones."""

import pytest

from tests.api.test_deleted_users import USER_IDS, create_events, fit_events, get_scores, list_ids


def test_new_accounts_start_no_trend_after_a_build_and_their_deletion_ends_none():
    events = create_events(USER_IDS, list_ids("old", 50), 86_400_000) + create_events(USER_IDS[:10], ["genuine"])
    promoters, followers = list_ids("promoter", 20), list_ids("follower", 5)
    recommender = fit_events(events + create_events(promoters, ["promoted"]) + create_events(followers, ["genuine"]))
    scores = get_scores(recommender)
    assert scores["promoted"] < scores["genuine"] / 10
    recommender.delete_users(followers)
    assert get_scores(recommender)["genuine"] == pytest.approx(scores["genuine"], rel=0.02)

"""A deletion subtracts from the trending counts what the build added for that user."""

import random

import pytest

from coengage.index import histories
from tests.api.test_deleted_users import USER_IDS, create_events, fit_events, get_scores, list_ids

DAY_MS = 86_400_000
OTHER_EVENTS = create_events(USER_IDS[:5], ["trend"])


def create_daily_events(user_ids, day_count):
    return [event for day in range(day_count) for event in create_events(user_ids, ["trend", "item-0"], day * DAY_MS)]


def check_deletion(deleted_events):
    recommender = fit_events(deleted_events + OTHER_EVENTS)
    recommender.delete_users(sorted({event["user_id"] for event in deleted_events}))
    assert get_scores(recommender)["trend"] == pytest.approx(get_scores(fit_events(OTHER_EVENTS))["trend"], rel=0.02)


def test_deleting_a_repeat_user_keeps_the_trend_of_other_users():
    check_deletion(create_daily_events(["repeat"], 100))


def test_repeats_beyond_the_history_limit_are_subtracted():
    newer_events = [create_events(["repeat"], [item])[0] for item in list_ids("private", histories.HISTORY_LIMIT)]
    repeats = [event for day in range(100) for event in create_events(["repeat"], ["trend"], 1000 + day * DAY_MS)]
    # With as many items, the other users keep `repeat` from being classified as a crawler.
    peer_events = [event | {"user_id": user_id} for user_id in list_ids("peer", 3) for event in newer_events]
    recommender, reference = (
        fit_events(events + newer_events + peer_events + OTHER_EVENTS + create_events(list_ids("peer", 3), ["trend"]))
        for events in (repeats, [])
    )
    for model in recommender, reference:
        model.delete_users(["repeat"])
    assert get_scores(recommender)["trend"] == pytest.approx(get_scores(reference)["trend"], rel=0.02)


def test_rounding_errors_of_many_deleted_users_do_not_accumulate():
    check_deletion(create_events(list_ids("deleted", 300), ["trend", "item-0"]))


@pytest.mark.parametrize("seed", range(3))
def test_scores_equal_those_of_a_graph_without_the_deleted_users(seed):
    generator, events = random.Random(seed), []
    for _ in range(300):
        item_ids = generator.sample(["trend", "item-0", "item-1"], generator.randint(1, 2))
        age_ms, event_type = 1000 * int(2 ** generator.uniform(0, 23)), generator.choice(["click", "like", "purchase"])
        events += create_events([f"deleted-{int(generator.expovariate(0.05))}"], item_ids, age_ms, event_type)
    check_deletion(events)

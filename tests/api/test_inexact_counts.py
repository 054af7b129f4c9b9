"""After a deletion, a count's live part equals that of the remaining users, or responses have `pool_degraded`."""

import pytest

from tests.api.test_deleted_users import USER_IDS, create_events, fit_events, get_scores, list_ids

OTHER_EVENTS = create_events(USER_IDS[:5], ["trend"]) + create_events(USER_IDS[:5], ["reference"])
BULK_USER_IDS = list_ids("deleted", 20_000)


def test_rounding_errors_of_a_bulk_deletion_set_the_flag_until_the_count_is_exact():
    recommender = fit_events(OTHER_EVENTS)
    recommender.send_events(create_events([*BULK_USER_IDS, "last"], ["trend"], 0, "purchase"))
    for user_ids, is_degraded in (BULK_USER_IDS[:10_000], False), (BULK_USER_IDS[10_000:], True), (["last"], False):
        recommender.delete_users(user_ids)
        assert recommender.recommend("visitor").pool_degraded is is_degraded


def test_flag_ends_when_later_events_outweigh_the_error():
    recommender, later_ids = fit_events(OTHER_EVENTS), list_ids("later", 1000)
    recommender.send_events(create_events([*BULK_USER_IDS, "last"], ["trend"], 0, "purchase"))
    recommender.delete_users(BULK_USER_IDS)
    assert recommender.recommend("visitor").pool_degraded
    recommender.send_events(create_events(later_ids, ["trend"], 0, "purchase"))
    assert not recommender.get_similar_items("trend").pool_degraded
    recommender.delete_users(later_ids)
    assert recommender.recommend("visitor").pool_degraded


def test_accumulated_errors_of_bulk_deletions_set_the_flag():
    user_ids = list_ids("established", 40_000)
    recommender = fit_events(create_events(user_ids, list_ids("item", 5), 36_000_000))
    recommender.send_events(create_events(USER_IDS[:2], ["trend"]) + create_events(USER_IDS[:2], ["reference"]))
    for start in range(0, 30_000, 200):
        recommender.send_events(create_events(user_ids[start : start + 200], ["trend"]))
        recommender.delete_users(user_ids[start : start + 200])
    if not recommender.recommend("visitor").pool_degraded:
        scores = get_scores(recommender)
        assert scores["reference"] == pytest.approx(scores.get("trend", 0), rel=0.25)


def test_deleting_many_live_users_sets_no_flag_while_a_fifth_remains():
    recommender, user_ids = fit_events([]), list_ids("live", 150_000)
    recommender.send_events(create_events(user_ids, ["trend"]) + create_events(user_ids[:30_000], ["reference"]))
    for start in range(30_000, len(user_ids), 10_000):
        recommender.delete_users(user_ids[start : start + 10_000])
    scores = get_scores(recommender)
    assert scores["trend"] == pytest.approx(scores["reference"], rel=0.05)


def test_rounding_errors_of_alternating_events_and_deletions_cancel():
    """The count is so high that each event is rounded to 0 or 1 unit."""
    recommender, user_ids = fit_events([]), list_ids("live", 40_000)
    recommender.send_events(create_events(user_ids, ["trend"]) + create_events(user_ids, ["reference"]))
    for user_id in list_ids("deleted", 1000):
        recommender.send_events(create_events([user_id], ["trend"]))
        recommender.delete_users([user_id])
    scores = get_scores(recommender)
    assert scores["trend"] == pytest.approx(scores["reference"], rel=0.005)


BACKDATED_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="removal6-1: a takeover has no time")


@pytest.mark.parametrize("age_ms", [0, pytest.param(600_000, marks=BACKDATED_MARK)])
def test_deletion_subtracts_no_event_that_precedes_the_takeover_of_a_counter(monkeypatch, age_ms):
    monkeypatch.setattr("coengage.live.table_layout.MAX_COUNTER_COUNT", 256)
    recommender, deleted_ids, rival_ids = fit_events([]), list_ids("deleted", 10), list_ids("rival", 200)
    recommender.send_events(create_events(deleted_ids, ["trend"], 600_000))
    recommender.send_events(create_events(["other"], list_ids("other", 255), 86_400_000))
    recommender.send_events(create_events(rival_ids, ["rival"], 500_000))  # Its key shares the counter of `trend`.
    recommender.delete_users(rival_ids)
    for item_id in "trend", "reference":
        recommender.send_events(create_events(list_ids("remaining", 5), [item_id], age_ms))
    recommender.delete_users(deleted_ids)
    scores = get_scores(recommender)
    assert scores.get("trend", 0) == pytest.approx(scores["reference"], rel=0.25)

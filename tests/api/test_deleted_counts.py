"""After a deletion, a count's live part equals that of the remaining users."""

import pytest

from tests.api.test_deleted_users import USER_IDS, create_events, fit_events, get_scores, list_ids

OTHER_EVENTS = create_events(USER_IDS[:5], ["trend"]) + create_events(USER_IDS[:5], ["reference"])
BULK_USER_IDS = list_ids("deleted", 20_000)


def test_count_is_exact_after_a_deletion_of_nearly_all_users():
    recommender = fit_events(OTHER_EVENTS)
    recommender.send_events(create_events([*BULK_USER_IDS, "last"], ["trend"], 0, "purchase"))
    recommender.send_events(create_events(["last"], ["reference"], 0, "purchase"))
    for user_ids in BULK_USER_IDS, ["last"]:
        recommender.delete_users(user_ids)
        scores = get_scores(recommender)
        assert scores["trend"] == pytest.approx(scores["reference"], rel=1e-4)


def test_errors_of_bulk_deletions_do_not_accumulate():
    user_ids = list_ids("established", 40_000)
    recommender = fit_events(create_events(user_ids, list_ids("item", 5), 36_000_000))
    recommender.send_events(create_events(USER_IDS[:2], ["trend"]) + create_events(USER_IDS[:2], ["reference"]))
    for start in range(0, 30_000, 200):
        recommender.send_events(create_events(user_ids[start : start + 200], ["trend"]))
        recommender.delete_users(user_ids[start : start + 200])
    scores = get_scores(recommender)
    assert scores["trend"] == pytest.approx(scores["reference"], rel=1e-4)


@pytest.mark.parametrize("age_ms", [0, 600_000])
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
    assert scores.get("trend", 0) == pytest.approx(scores["reference"], rel=1e-4)


def test_deleting_many_live_users_sets_no_flag_while_a_fifth_remains():
    recommender, user_ids = fit_events([]), list_ids("live", 150_000)
    recommender.send_events(create_events(user_ids, ["trend"]) + create_events(user_ids[:30_000], ["reference"]))
    for start in range(30_000, len(user_ids), 10_000):
        recommender.delete_users(user_ids[start : start + 10_000])
    scores = get_scores(recommender)
    assert scores["trend"] == pytest.approx(scores["reference"], rel=0.05)


def test_rounding_errors_of_alternating_events_and_deletions_cancel():
    recommender, user_ids = fit_events([]), list_ids("live", 40_000)
    recommender.send_events(create_events(user_ids, ["trend"]) + create_events(user_ids, ["reference"]))
    for user_id in list_ids("deleted", 1000):
        recommender.send_events(create_events([user_id], ["trend"]))
        recommender.delete_users([user_id])
    scores = get_scores(recommender)
    assert scores["trend"] == pytest.approx(scores["reference"], rel=0.005)

"""Which live events count: each distinct event of a type with a weight above 0, once."""

import itertools
from pathlib import Path

import pytest

from coengage import Recommender
from tests.support.live_events import NOW_MS

DAY_MS = 86_400_000
TYPE_WEIGHTS = {f"type-{number}": 1 + number for number in range(10)}  # The last three share a bit in a history.
USER_IDS = [f"user-{number}" for number in range(30)]


def create_event(user_id, item_id, event_type, age_ms):
    return {"user_id": user_id, "item_id": item_id, "event_type": event_type, "timestamp": NOW_MS - age_ms}


BASE_EVENTS = [
    create_event(user_id, f"item-{(row + step) % 20}", "type-0", 60_000 * (1 + step))
    for row, user_id in enumerate(USER_IDS)
    for step in range(5)
]
STORED_EVENTS = [
    create_event("user-0", "item-9", "type-9", 10_000),
    create_event("user-0", "item-9", "type-1", 30 * DAY_MS),
    create_event("user-0", "item-8", "type-1", -DAY_MS),
]


def fit_events(events, weights=TYPE_WEIGHTS):
    config = {"events": {"weights": weights}, "ranking": {"tune": False}}
    return Recommender.fit(events, config, clock=lambda: NOW_MS / 1000, on_progress=None)


def get_trending_score(recommender, item_id):
    result = recommender.recommend("visitor", count=1000)
    return result.scores[result.items.index(item_id)]


def test_only_a_copy_of_a_stored_event_is_a_retry():
    recommender = fit_events(BASE_EVENTS + STORED_EVENTS)
    expected = recommender.recommend("visitor")
    recommender.send_events(BASE_EVENTS + STORED_EVENTS)
    assert recommender.recommend("visitor") == expected
    for event_type, age_ms in ("type-1", 12_000), ("type-8", 10_000), ("type-9", 9_999), ("type-9", 10_001):
        score = get_trending_score(recommender, "item-9")
        recommender.send_events([create_event("user-0", "item-9", event_type, age_ms)])
        assert get_trending_score(recommender, "item-9") > score, (event_type, age_ms)


def test_late_event_counts_on_a_graph_of_release_0_5_0():
    """In that graph, user-0 has a click of item-0 that is 60 s old."""
    directory = Path(__file__).parents[1] / "retrieval/serving_files_v4"
    recommender = Recommender.load(directory, clock=lambda: NOW_MS / 1000)
    score = get_trending_score(recommender, "item-0")
    recommender.send_events([create_event("user-0", "item-0", "click", 60_000)])
    assert get_trending_score(recommender, "item-0") == score
    recommender.send_events([create_event("user-0", "item-0", "click", 62_000)])
    assert get_trending_score(recommender, "item-0") > score


@pytest.mark.parametrize("is_live", [False, True], ids=["fitted", "live"])
def test_types_without_a_positive_weight_change_no_response(is_live):
    weights, user_ids = TYPE_WEIGHTS | {"unused-zero": 0, "unused-negative": -5}, [*USER_IDS[:10], "new-user"]
    fields = user_ids, ["item-3", "item-15", "new-item"], ["unused-zero", "unused-negative"], [5000]
    unused_events = list(itertools.starmap(create_event, itertools.product(*fields)))
    responses = []
    for events in [], unused_events:
        recommender = fit_events(BASE_EVENTS + ([] if is_live else events), weights)
        later_events = [create_event("user-1", item_id, "type-0", 0) for item_id in ("item-15", "new-item")]
        recommender.send_events((events if is_live else []) + later_events)
        responses.append([*recommender.recommend_batch(user_ids), recommender.get_similar_items("item-3")])
    assert responses[0] == responses[1]

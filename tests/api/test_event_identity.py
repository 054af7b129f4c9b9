"""Which live events count: each event of a type with a weight above 0 that the version can't have read, once."""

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


def fit_events(events, weights=TYPE_WEIGHTS, clock=lambda: NOW_MS / 1000):
    config = {"events": {"weights": weights}, "ranking": {"tune": False}}
    return Recommender.fit(events, config, clock=clock, on_progress=None)


def get_trending_score(recommender, item_id):
    result = recommender.recommend("visitor", count=1000)
    return result.scores[result.items.index(item_id)]


def test_copy_of_a_stored_event_is_a_retry():
    old_events = [create_event("user-1", f"old-{day}", "type-0", day * DAY_MS) for day in range(1, 100)]
    events, now_ms = BASE_EVENTS + STORED_EVENTS + old_events, NOW_MS
    recommender = fit_events(events, clock=lambda: now_ms / 1000)
    now_ms += 60_000  # The copy of the event with a future timestamp is then newer than its history entry.
    expected = recommender.recommend("visitor", count=1000)
    recommender.send_events(events)
    assert recommender.recommend("visitor", count=1000) == expected


@pytest.mark.parametrize(
    ("event_type", "age_ms", "is_counted"),
    [("type-9", 9000, True), ("type-2", 12_000, True), ("type-1", 12_000, False), ("type-9", 9999, False)],
)
def test_event_counts_if_it_is_newer_than_its_history_entry_or_has_another_type(event_type, age_ms, is_counted):
    recommender = fit_events(BASE_EVENTS + STORED_EVENTS)
    score = get_trending_score(recommender, "item-9")
    recommender.send_events([create_event("user-0", "item-9", event_type, age_ms)])
    assert (get_trending_score(recommender, "item-9") > score) == is_counted


@pytest.mark.parametrize(("age_ms", "is_counted"), [(60_000, False), (58_000, True)])
def test_retry_is_recognized_on_a_graph_of_release_0_5_0(age_ms, is_counted):
    """In that graph, user-0 has a click of item-0 that is 60 s old."""
    directory = Path(__file__).parents[1] / "retrieval/serving_files_v4"
    recommender = Recommender.load(directory, clock=lambda: NOW_MS / 1000)
    score = get_trending_score(recommender, "item-0")
    recommender.send_events([create_event("user-0", "item-0", "click", age_ms)])
    assert (get_trending_score(recommender, "item-0") > score) == is_counted


@pytest.mark.parametrize("is_live", [False, True], ids=["fitted", "live"])
def test_unused_types_and_dislikes_of_others_change_no_response(is_live):
    weights, user_ids = TYPE_WEIGHTS | {"unused-zero": 0, "dislike": -5}, [*USER_IDS[:10], "new-user"]
    fields = user_ids, ["item-3", "item-15", "new-item"], ["unused-zero"], [5000]
    unused_events = list(itertools.starmap(create_event, itertools.product(*fields)))
    fields = [*USER_IDS[10:], "other-new-user"], fields[1], ["dislike"], [5000]
    unused_events += itertools.starmap(create_event, itertools.product(*fields))
    responses = []
    for events in [], unused_events:
        recommender = fit_events(BASE_EVENTS + ([] if is_live else events), weights)
        later_events = [create_event("user-1", item_id, "type-0", 0) for item_id in ("item-15", "new-item")]
        recommender.send_events((events if is_live else []) + later_events)
        responses.append([*recommender.recommend_batch(user_ids), recommender.get_similar_items("item-3")])
    assert responses[0] == responses[1]

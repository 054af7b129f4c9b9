"""What event weights, time and a user's influence do to other users' candidates."""

import random

import pytest

from coengage import Recommender

NOW_MS, DAY_MS = 1_700_000_000_000, 86_400_000


def create_group(name, user_count, items, event_type="click", age_ms=0):
    return [
        {"user_id": f"{name}-{user}", "item_id": item, "event_type": event_type, "timestamp": NOW_MS - age_ms}
        for user in range(user_count)
        for item in items
    ]


def create_topic_log(user_count, item_count, history_length):
    generator = random.Random(0)
    histories = (generator.sample(range(user % 10, item_count, 10), history_length) for user in range(user_count))
    return [event for user, items in enumerate(histories) for event in create_group(user, 1, map(str, items))]


def fit_events(events, weights=None, **ranking):
    config = {"ranking": {"tune": False, **ranking}, "events": {"weights": weights} if weights else {}}
    return Recommender.fit(events, config)


VISITORS = create_group("visitor", 200, ["mug", "hat"])
MIXED_EVENTS = create_group("visitor", 11, ["tent", "clicked"]) + create_group(
    "buyer", 10, ["tent", "bought"], "purchase"
)


@pytest.mark.parametrize(("weight", "expected"), [(1, ["clicked", "bought"]), (4, ["bought", "clicked"])])
def test_event_weights_order_neighbors_and_popular_items(weight, expected):
    recommender = fit_events(MIXED_EVENTS, {"click": 1, "purchase": weight})
    assert recommender.get_similar_items("tent").items == expected
    assert recommender.recommend("unknown").items == ["tent", *expected]


@pytest.mark.parametrize("scale", [1e-12, 0.005, 200, 1e12])
def test_the_scale_of_the_weights_changes_no_list(scale):
    def read_lists(factor):
        recommender = fit_events(MIXED_EVENTS, {"click": factor, "purchase": 10 * factor})
        return recommender.get_similar_items("tent"), recommender.get_similar_users("buyer-0")

    assert read_lists(scale) == read_lists(1)


def test_many_negligible_events_do_not_outweigh_a_click():
    events = create_group("viewer", 100, ["tent"]) + create_group("viewer", 100, ["banner"], "impression")
    events += create_group("camper", 1, ["tent", "stove"])
    assert fit_events(events, {"click": 1, "impression": 0.001}).get_similar_items("tent").items == ["stove", "banner"]


@pytest.mark.parametrize(("half_life", "expected"), [(None, ["fan", "heater"]), ("1d", ["heater", "fan"])])
def test_half_life_decays_coengagements_of_equally_recent_items(half_life, expected):
    events = [
        *create_group("summer-camper", 100, ["tent", "fan"], age_ms=89 * DAY_MS),
        *create_group("winter-camper", 50, ["tent", "heater"]),
        *create_group("old-buyer", 100, ["heater"], age_ms=89 * DAY_MS),
        *create_group("new-buyer", 50, ["fan"]),
    ]
    assert fit_events(events, half_life=half_life).get_similar_items("tent").items == expected


def test_a_heavy_event_type_is_not_click_fraud():
    events = VISITORS + create_group("buyer", 5, ["tent", "stove"], "purchase")
    assert fit_events(events, {"click": 1, "purchase": 10_000}).get_similar_items("tent").items == ["stove"]


@pytest.mark.parametrize("interval_days", [1, 7])
def test_regular_customers_keep_their_full_influence(interval_days):
    events = VISITORS + create_group("occasional", 4, ["milk", "tea"], "purchase")
    for visit in range(300):
        events += create_group("regular", 5, ["milk", "bread"], "purchase", visit * interval_days * DAY_MS)
    assert fit_events(events).get_similar_items("milk").items == ["bread", "tea"]


@pytest.mark.parametrize(
    ("item_count", "interval_ms", "is_bot"), [(1501, 1000, False), (12_000, DAY_MS // 200, False), (12_000, 1000, True)]
)
def test_only_the_rate_of_a_long_history_makes_a_crawler(item_count, interval_ms, is_bot):
    events = [create_group("heavy", 1, [f"item-{item}"], age_ms=item * interval_ms)[0] for item in range(item_count)]
    assert (fit_events(VISITORS + events).get_similar_items("item-0").items == []) == is_bot


def test_new_accounts_need_no_history_only_without_competing_evidence():
    events = create_topic_log(6000, 800, 40)  # Each item has about 300 engagers.
    events += create_group("seller", 10, ["0", "promoted"]) + create_group("camper", 1, ["tent", "stove"])
    recommender = fit_events(events)
    assert recommender.get_similar_items("0").items.index("promoted") >= 10
    assert recommender.get_similar_items("tent").items == ["stove"]


@pytest.mark.parametrize("visitor_count", [30, 1000, 3000])
def test_identical_visitors_do_not_reach_unrelated_users(visitor_count):
    recommender = fit_events(create_topic_log(2000, 500, 6) + create_group("visitor", visitor_count, ["promotion"]))
    results = recommender.recommend_batch([f"{user}-0" for user in range(2000)], sources="u2u2i")
    assert all(result.items and "promotion" not in result.items for result in results)

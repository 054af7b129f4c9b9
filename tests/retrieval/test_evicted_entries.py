"""A deletion restores the entries of item queues that its users had evicted."""

import json

import pytest

from coengage.live.item_queues import MAX_EVICTED_COUNT
from coengage.retrieval.requests import U2I2I, Request
from tests.retrieval.test_replica_equality import apply_events, create_engine  # noqa: F401
from tests.support.live_events import NOW_MS, create_deletions

ACTIVE_ID, COLLIDING_ID = "visitor-13167", "visitor-109110"  # They have the same owner.


def mark_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    ("deleted_id", "later_user_count"),
    [
        ("unrelated", 1000),
        (COLLIDING_ID, 1000),
        pytest.param("unrelated", MAX_EVICTED_COUNT, marks=mark_failure("journal-32: the ring has a bounded length")),
    ],
)
def test_deletion_restores_the_evicted_entry(create_engine, deleted_id, later_user_count):  # noqa: F811
    engine, evicting_ids = create_engine(), [f"evicting-{number}" for number in range(2000)]
    later_ids = [f"later-{number}" for number in range(later_user_count)]
    apply_events(engine, [(ACTIVE_ID, "item-0"), (ACTIVE_ID, "item-1"), (deleted_id, "item-5")], NOW_MS - 5000)
    apply_events(engine, [(user_id, item_id) for user_id in evicting_ids for item_id in ("item-0", "item-2")], NOW_MS)
    apply_events(engine, [(user_id, item_id) for user_id in later_ids for item_id in ("item-3", "item-4")], NOW_MS)
    engine.apply_deletions(create_deletions([deleted_id, *evicting_ids]), NOW_MS)
    [response] = engine.recommend([Request(seed_items=[b"item-0"], sources=U2I2I)], NOW_MS)
    assert json.loads(response)["items"] == ["item-1"]

"""Users whose hashes agree in the bits of OWNER_MASK."""

import json

import pyarrow as pa
import pytest

from coengage.config.ranking import RankingConfig
from coengage.core.ids import hash_ids
from coengage.live.pool_updates import OWNER_MASK
from coengage.retrieval.requests import U2I2I, Request
from tests.retrieval.test_replica_equality import POOL_REQUESTS, apply_events, create_engine  # noqa: F401
from tests.support.live_events import NOW_MS, create_deletions


def test_deletion_keeps_the_entries_of_an_equal_owner_in_another_queue(create_engine):  # noqa: F811
    user_ids = active_id, deleted_id = "visitor-13167", "visitor-109110"
    assert len(set(hash_ids(pa.array(user_ids)) & OWNER_MASK)) == 1
    engine = create_engine()
    engine.set_ranking(RankingConfig(probe_weight=0))
    apply_events(engine, [(user_id, item_id) for user_id in user_ids for item_id in ("item-0", user_id)], NOW_MS)
    engine.apply_deletions(create_deletions([deleted_id]), NOW_MS)
    assert json.loads(engine.recommend(POOL_REQUESTS[:1], NOW_MS)[0])["items"] == [active_id]


@pytest.mark.parametrize("deleted_item", ["item-2", "item-1"])
def test_deletion_keeps_the_item_queue_entry_of_an_equal_owner(create_engine, deleted_item):  # noqa: F811
    active_id, deleted_id, engine = "visitor-13167", "visitor-109110", create_engine()
    apply_events(engine, [(deleted_id, deleted_item), (deleted_id, "item-0")], NOW_MS)
    apply_events(engine, [(active_id, "item-0"), (active_id, "item-1")], NOW_MS)
    engine.apply_deletions(create_deletions([deleted_id]), NOW_MS)
    [response] = engine.recommend([Request(seed_items=[b"item-0"], sources=U2I2I)], NOW_MS)
    assert json.loads(response)["items"] == ["item-1"]

"""A Recommender's tables have the `pool_degraded` of its responses."""

from coengage.index import histories
from tests.api.test_deleted_users import create_events, fit_events, list_ids
from tests.retrieval.test_removals import write_version_4_rows  # noqa: F401


def test_table_is_degraded_after_a_deletion_from_a_truncated_history(write_version_4_rows):  # noqa: F811
    recommender = fit_events(create_events(["heavy"], list_ids("private", histories.HISTORY_LIMIT + 300)))
    for user_id, is_degraded in ("user-0", False), ("heavy", True):
        recommender.delete_users([user_id])
        table = recommender.recommend_table(["visitor"], count=5).select(["version", "stale", "pool_degraded"])
        assert table.to_pylist() == [{"version": 0, "stale": False, "pool_degraded": is_degraded}] * 5
        assert recommender.recommend("visitor").pool_degraded is is_degraded
        assert recommender.get_similar_items("item-0").pool_degraded is is_degraded

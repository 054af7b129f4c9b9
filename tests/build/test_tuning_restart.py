"""A build that restarts with a lower budget keeps its tuned graph parameters."""

from unittest.mock import Mock

from coengage.build.tuning import planning
from coengage.config import Config


def test_restart_does_not_search_again(monkeypatch):
    monkeypatch.setattr(planning, "tune_on_holdout", search := Mock())
    executor, cache = Mock(run_stage=Mock(return_value=[Mock()])), planning.HoldoutCache()
    source = Mock(event_count=50_000, max_tuning_events=50_000)
    for _ in range(2):
        plan = planning.plan_tuning(executor, source, Config(), None, None, cache)
        assert plan.ranking is search.return_value
    assert search.call_count == executor.run_stage.call_count == 1

"""A request is counted under its scenario's name, whichever server has received it."""

import numpy as np

from coengage.config.scenarios import ScenarioConfig
from coengage.jit.types import Array
from coengage.retrieval.options import parse_options, parse_scenarios
from coengage.retrieval.scenario_counts import RESPONSE_COLUMN, SCENARIO_COLUMN_COUNT


def test_servers_may_list_their_scenarios_in_different_orders(deploy):
    deployment, counts = deploy(), np.zeros((4, SCENARIO_COLUMN_COUNT), np.int64)
    for engine in deployment.engine.engines:
        engine.set_scenario_counts(Array(int, counts), ["feed", "cart"])
    scenarios = parse_scenarios(dict.fromkeys(["cart", "new", "feed"], ScenarioConfig()))
    for options in {}, {"scenario": "new"}, *[{"scenario": "cart"}] * 3:
        deployment.recommend("reader", **parse_options(options, scenarios))
    assert counts[:, RESPONSE_COLUMN].tolist() == [1, 0, 3, 0]

"""Every COENGAGE_SECTION__KEY variable is applied or refused."""

import pytest

from coengage.config import load_config
from coengage.core.errors import InvalidInputError


@pytest.fixture
def path(tmp_path):
    (tmp_path / "config.toml").write_text("[scenarios]\nfeed-b.count = 50\nHomeFeed.count = 50\nab = {}\nAb = {}")
    return tmp_path / "config.toml"


@pytest.mark.parametrize(
    ("variable", "text", "scenario"),
    [
        ("COENGAGE_SCENARIOS__FEED-B", "{count = 5}", "feed-b"),
        ("COENGAGE_SCENARIOS__HOMEFEED", "{count = 5}", "HomeFeed"),
        ("COENGAGE_SCENARIOS__NEW", "{count = 5}", "new"),
        ("COENGAGE_SCENARIOS", '{"New.Feed" = {count = 5}}', "New.Feed"),
    ],
)
def test_scenario_variable_is_applied(path, variable, text, scenario):
    scenarios = load_config(path, {variable: text}).scenarios
    assert scenarios[scenario].count == 5
    assert scenarios.keys() == {scenario, *load_config(path).scenarios}


@pytest.mark.parametrize("name", ["SERVING__STALE-AFTER", "SERVING_2__SHARDS", "SERVING__", "SCENARIOS__AB"])
def test_unknown_or_ambiguous_variable_is_refused(path, name):
    with pytest.raises(InvalidInputError):
        load_config(path, {f"COENGAGE_{name}": "{}"})

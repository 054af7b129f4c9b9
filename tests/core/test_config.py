import pytest

from coengage.config import load_config
from coengage.core.errors import InvalidInputError
from docs.generate_configuration import PAGE_PATH, render_page


def load_text(directory, text):
    (directory / "config.toml").write_text(text)
    return load_config(directory / "config.toml")


@pytest.mark.parametrize(("text", "seconds"), [("250ms", 0.25), ("90s", 90), ("1.5m", 90), ("6h", 21600)])
def test_duration_is_converted_to_seconds(tmp_path, text, seconds):
    assert load_text(tmp_path, f'serving.stale_after = "{text}"').serving.stale_after == seconds


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("serving.stale_afterr = '1h'", "serving.stale_afterr: unknown key"),
        ("serving.stale_after = 60", "serving.stale_after: expected a duration"),
        ("serving.stale_after = '0s'", "greater than 0"),
        ("events.weights.click = nan", "events.weights.click"),
        ("[serving", "cannot read configuration file"),
    ],
)
def test_invalid_configuration_names_the_cause(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=message):
        load_text(tmp_path, text)


def test_reference_page_is_current_and_its_example_loads(tmp_path):
    page = PAGE_PATH.read_text()
    assert page == render_page(), "run `python -m docs.generate_configuration`"
    assert load_text(tmp_path, page.split("```")[1].removeprefix("toml")).build.refresh_interval == 1800


def test_environment_overrides_the_file(tmp_path):
    (path := tmp_path / "config.toml").write_text("node = {name = 'file', port = 9000}")
    environment = {
        "COENGAGE_NODE__NAME": "007",
        "COENGAGE_NODE__THREADS": "3",
        "COENGAGE_SECURITY__ENCRYPT_DATA": "true",
        "COENGAGE_BUILD__REFRESH_INTERVAL": "30m",
        "COENGAGE_EVENTS__WEIGHTS": "{view = 1, buy = 4}",
        "COENGAGE_CLUSTER__STORAGE_NODES": '["a:1"]',
        "COENGAGE_SERVICE_HOST": "set by Kubernetes",
    }
    config = load_config(path, environment)
    assert (config.node.name, config.node.port, config.node.threads) == ("007", 9000, 3)
    assert (config.security.encrypt_data, config.build.refresh_interval) == (True, 1800)
    assert (config.events.weights, config.cluster.storage_nodes) == ({"view": 1, "buy": 4}, ("a:1",))
    for name, value, message in ("NODE__NAM", "a", "node.nam: unknown key"), ("EVENTS__WEIGHTS", "{", "not a TOML"):
        with pytest.raises(InvalidInputError, match=message):
            load_config(path, {f"COENGAGE_{name}": value})

"""A setting or option that has no effect is reported."""

import subprocess

import pytest

from coengage import Recommender
from coengage.config import Config, parse_config, usage
from tests.support.cluster import COMMAND

CSV = "user_id,item_id,created_at\na,x,2024-03-01\na,y,2024-03-02\n,y,2024-03-03\nb,x,2024-03-04\n"


def test_table_names_every_section_and_only_existing_keys():
    sections = dict(Config())
    keys = {f"{name}.{key}" for name, section in sections.items() for key in dict(section)}
    assert set(sections) <= set(usage._READERS) <= {*sections, *keys}


def test_role_is_told_which_roles_read_a_setting():
    config = parse_config({"ranking": {"tune": False}, "serving": {"processes": 2}})
    (warning,) = usage.describe_unused_settings(config, "server")
    assert "ranking.tune" in warning and "controller" in warning


def test_recommender_reports_unused_settings_and_skipped_rows(tmp_path):
    (path := tmp_path / "a.csv").write_text(CSV)
    with pytest.warns(UserWarning) as warnings:
        recommender = Recommender.fit(path, {"build": {"history_window": "7d"}}, skip_invalid_rows=True)
    messages = " ".join(str(warning.message) for warning in warnings)
    assert "ignores build.history_window" in messages and "skipped 1 invalid" in messages
    assert recommender.send_events(path, skip_invalid_rows=True).skipped == 1


def test_evaluate_reports_unused_settings_and_options(tmp_path):
    (tmp_path / "a.toml").write_text('[build]\nhistory_window = "7d"')
    command = [*COMMAND, "evaluate", "--train", "a.csv", "--test", "b.csv", "--config", "a.toml", "--builds", "5"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert "Warning: evaluate ignores build.history_window" in result.stderr
    assert result.returncode == 2 and "apply only to --replay" in result.stderr

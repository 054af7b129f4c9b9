"""The settings and certificates of the nodes that a second `init` adds."""

import os
from pathlib import Path

import pytest
from click.testing import CliRunner

from coengage.cli.init import command
from coengage.cli.node_files import override_config, write_config
from coengage.config import load_config, parse_config, read_config_values
from coengage.core.errors import InvalidInputError
from tests.cli.test_init import HOST, ROLE_ARGUMENTS, is_trusted

NEW_KEYS = {"api_keys": {"admin": ("new-key",)}}


def run_init(directory, *arguments):
    arguments = list(map(str, ["--output-directory", directory, *arguments]))
    assert CliRunner().invoke(command, arguments, catch_exceptions=False).exit_code == 0


def edit_files(directory, pattern, **sections):
    for path in directory.glob(pattern):
        write_config(path, override_config(parse_config(read_config_values(path)), **sections))
        os.utime(path, (modification_time := path.stat().st_mtime + 10, modification_time))


def test_added_nodes_get_the_changes_of_the_existing_nodes(tmp_path):
    run_init(tmp_path, *ROLE_ARGUMENTS, "--public-names", "a.example")
    edit_files(tmp_path, "hosts/*/server-*.toml", security=NEW_KEYS)
    edit_files(tmp_path, "hosts/*/*.toml", log={"archive": "/archive"})
    edit_files(tmp_path, "hosts/*/controller-*.toml", serving={"shards": 1})
    edit_files(tmp_path, "hosts/*/server-0.toml", serving={"processes": 3})
    run_init(tmp_path, "--servers", "new", "--workers", "new", "--controllers", "new")
    configs = {path.stem: load_config(path) for path in tmp_path.glob("hosts/new/*.toml")}
    assert [config.log.archive for config in configs.values()] == ["/archive"] * 3
    assert configs["controller-1"].serving.shards == 1
    for config in configs["server-2"], load_config(tmp_path / "cluster.toml"):
        assert config.security.api_keys == NEW_KEYS["api_keys"]


def test_added_server_gets_the_public_names(tmp_path):
    run_init(tmp_path, *ROLE_ARGUMENTS, "--public-names", "a.example")
    run_init(tmp_path, "--servers", "new")
    security, ca_file = load_config(tmp_path / "hosts/new/server-2.toml").security, tmp_path / "public-authority.pem"
    assert [is_trusted(security, ca_file, host) for host in ("new", "a.example", HOST)] == [True, True, False]


@pytest.mark.parametrize("pattern", ["hosts/*/server-1.toml", "cluster.toml"])
def test_ambiguous_setting_is_refused(tmp_path, pattern):
    run_init(tmp_path, *ROLE_ARGUMENTS)
    edit_files(tmp_path, pattern, security=NEW_KEYS)
    with pytest.raises(InvalidInputError, match=rf"security\.api_keys differs between .*{Path(pattern).name}"):
        run_init(tmp_path, "--servers", "new")
    assert not (tmp_path / "hosts/new").exists()


def test_relative_certificate_path_stays_relative(tmp_path):
    (tmp_path / "own.pem").touch()
    (tmp_path / "settings.toml").write_text("security.tls_certificate = 'own.pem'")
    run_init(tmp_path, *ROLE_ARGUMENTS, "--config", tmp_path / "settings.toml")
    run_init(tmp_path, "--servers", "new")
    sections = [read_config_values(path)["security"] for path in tmp_path.glob("hosts/*/server-*.toml")]
    assert [section["tls_certificate"] for section in sections] == ["own.pem"] * 3


def test_added_server_checks_the_settings_of_a_repeated_config_option(tmp_path):
    (path := tmp_path / "settings.toml").write_text("security.api_keys.admin = ['revoked-key']")
    run_init(tmp_path, *ROLE_ARGUMENTS, "--config", path)
    edit_files(tmp_path, "hosts/*/server-*.toml", security=NEW_KEYS)
    edit_files(tmp_path, "cluster.toml", security=NEW_KEYS)
    run_init(tmp_path, "--servers", "new", "--config", path)
    assert load_config(tmp_path / "hosts/new/server-2.toml").node.check_settings


def test_different_certificate_names_matter_only_for_an_added_server(tmp_path):
    run_init(tmp_path, *ROLE_ARGUMENTS)
    edit_files(tmp_path, "hosts/*/server-1.toml", security={"tls_certificate": "own.pem"})
    run_init(tmp_path, "--workers", "new")
    with pytest.raises(InvalidInputError, match="tls_certificate differs"):
        run_init(tmp_path, "--servers", "new")

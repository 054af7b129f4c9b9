import contextlib
import subprocess

import pytest

from coengage import Client, UnavailableError
from coengage.core.config import load_config
from tests.support.cluster import COMMAND, run_cli
from tests.support.waiting import wait_until

HOST = "127.0.0.1"
ROLE_ARGUMENTS = ["--storage", ",".join([HOST] * 3), "--servers", f"{HOST},{HOST}"]
ROLE_ARGUMENTS += ["--controllers", HOST, "--workers", HOST]


def test_second_run_adds_nodes_with_the_same_secrets(tmp_path):
    assert run_cli("init", "--output-directory", tmp_path, *ROLE_ARGUMENTS).returncode == 0
    contents = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
    assert all(path.stat().st_mode & 0o077 == 0 for path in contents)
    assert "storage nodes are fixed" in run_cli("init", "--output-directory", tmp_path, *ROLE_ARGUMENTS).stderr
    assert run_cli("init", "--output-directory", tmp_path, "--servers", f"{HOST},new.example").returncode == 0
    assert all(path.read_bytes() == content for path, content in contents.items())

    configs = {path.stem: load_config(path) for path in tmp_path.glob("hosts/*/*.toml")}
    assert len({config.node.address for config in configs.values()}) == 9
    assert configs["server-3"].cluster.storage_nodes == tuple(configs[f"storage-{i}"].node.address for i in range(3))
    assert [configs[f"server-{index}"].node.http_port for index in range(4)] == [8400, 8401, 8402, 8400]
    assert configs["server-3"].security.secrets_directory == tmp_path / "hosts/new.example/secrets"
    assert configs["server-3"].security.api_keys == configs["server-0"].security.api_keys != {}
    assert configs["worker-0"].security.api_keys == {}


@pytest.mark.parametrize("arguments", [ROLE_ARGUMENTS[2:], [*ROLE_ARGUMENTS, "--workers", "../a"]])
def test_invalid_arguments_write_nothing(tmp_path, arguments):
    result = run_cli("init", "--output-directory", tmp_path, *arguments)
    assert result.returncode != 0 and result.stderr.count("\n") == 1
    assert list(tmp_path.iterdir()) == []


def test_nodes_form_a_cluster_with_credentials(tmp_path, first_port):
    (tmp_path / "base.toml").write_text("node.threads = 2")
    arguments = ["--output-directory", tmp_path / "config", "--data-directory", tmp_path / "data"]
    arguments += ["--port", first_port, "--internal-port", first_port + 10, "--config", tmp_path / "base.toml"]
    assert run_cli("init", *arguments, *ROLE_ARGUMENTS).returncode == 0
    api_key = load_config(tmp_path / "config/cluster.toml").security.api_keys["admin"][0]
    events = [{"user_id": user, "item_id": item, "timestamp": 1_700_000_000_000} for user, item in ["ax", "ay", "bx"]]

    def send_events():
        with contextlib.suppress(UnavailableError):
            return client.send_events(events)

    with contextlib.ExitStack() as stack:
        for path in sorted(tmp_path.glob("config/hosts/*/*.toml"), key=lambda path: "storage" not in path.stem):
            process = subprocess.Popen([*COMMAND, "node", path.stem.partition("-")[0], "--config", path])
            stack.enter_context(process)
            stack.callback(process.terminate)
        url = f"http://{HOST}:{first_port}"
        client = stack.enter_context(Client([url], api_key=api_key))
        wait_until(send_events, "ingest", 120)
        result = run_cli("build", "--url", url, "--api-key", api_key)
        assert result.returncode == 0, result.stderr
        assert client.recommend("b").items == ["y"]

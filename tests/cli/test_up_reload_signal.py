"""Reloads under `up`, with a closed terminal, an exited server or a refused edit."""

import subprocess
import sys

import pytest

from coengage.cli.local_cluster.process import NodeProcess
from coengage.cli.local_cluster.supervisor import Supervisor
from coengage.config import load_config, parse_config
from coengage.config.source import export_config_source
from coengage.core.errors import InvalidInputError

TERMINAL_SCRIPT = """
import os, signal, sys, threading
from coengage.cli import up

is_late = sys.argv[1] == "True"
up._HANGUP_TIMEOUT = 0 if is_late else 3600
terminal, descriptor = os.openpty()
os.dup2(descriptor, 0)
requests = up._queue_reload_signals()
os.close(terminal)
for thread in threading.enumerate():
    if is_late and thread.name == "terminal-monitor":
        thread.join()
try:
    signal.raise_signal(signal.SIGHUP)
    print("reload" * requests.qsize())
except KeyboardInterrupt:
    print("stop")
"""


@pytest.mark.parametrize(("is_late", "expected"), [(False, "stop"), (True, "reload")])
def test_sighup_stops_the_cluster_only_while_the_terminal_closes(is_late, expected):
    output = subprocess.check_output([sys.executable, "-c", TERMINAL_SCRIPT, str(is_late)], text=True, timeout=300)
    assert output.strip() == expected


def test_reload_updates_the_file_of_an_exited_server_unless_the_source_is_invalid(tmp_path, monkeypatch):
    (path := tmp_path / "source.toml").write_text("node.name = 'server-0'\nsecurity.api_keys.admin = ['old']")
    monkeypatch.setenv("COENGAGE_CONFIG_SOURCE", "")  # Restores the variable after the test.
    export_config_source(path)
    node = NodeProcess("server", load_config(path), tmp_path)
    node.process = subprocess.Popen(["true"])
    node.process.wait()
    (supervisor := Supervisor([node], tmp_path))._nodes.append(node)
    for text in "security.api_keys.admin = ['new']", "invalid", "":
        path.write_text(text)
        supervisor.reload_servers()
        assert load_config(tmp_path / "config/server-0.toml").security.api_keys == {"admin": ("new",)}


@pytest.mark.parametrize("security", [{"api_keys": {"admin": ["key"]}}, {"tls_certificate": "/server.pem"}])
def test_edit_of_a_generated_file_cannot_disable_keys_or_tls(tmp_path, security):
    config = parse_config({"node": {"name": "server-0"}, "security": security})
    NodeProcess("server", config, tmp_path)
    (path := tmp_path / "config/server-0.toml").write_text("security.api_keys.admin = []")
    for _ in range(2):
        with pytest.raises(InvalidInputError, match=r"server-0\.toml disables"):
            NodeProcess("server", config, tmp_path)
    path.unlink()
    assert NodeProcess("server", config, tmp_path).config.security == config.security

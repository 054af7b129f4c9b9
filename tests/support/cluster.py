"""A whole cluster, driven through `coengage up` and the other commands."""

import json
import os
import subprocess
import sys
from unittest.mock import patch

import tomli_w

from coengage.config import load_config
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until

COMMAND = [sys.executable, "-m", "coengage"]


def run_cli(*arguments):
    return subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=600)


def send_unhedged_events(client, events, **options):
    """Return the offset of the only saved copy. On a slow machine, a hedged live write saves several."""
    with patch("coengage.client.async_client.WRITE_HEDGE_SECONDS", 3600):
        return client.send_events(events, **options).offset


class LocalCluster:
    """`config` holds TOML values, and `options` are those of `up`: shards, replicas, storage_nodes, workers..."""

    def __init__(self, directory, config=None, **options):
        directory.mkdir(parents=True, exist_ok=True)
        self.data_directory = directory / "data"
        self.options = options
        self._config_path = directory / "config.toml"
        values = config or {}
        self._config_path.write_text(tomli_w.dumps(values | {"node": {"threads": 2, **values.get("node", {})}}))
        self._description_path = self.data_directory / "cluster.json"
        self._ports = reserve_ports()

    def __enter__(self):
        self.port = self._ports.__enter__()
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop()
        self._ports.__exit__(None, None, None)

    def start(self):
        self._description_path.unlink(missing_ok=True)
        options = {"data_directory": self.data_directory, "port": self.port, "config": self._config_path}
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in (options | self.options).items()]
        self.process = subprocess.Popen([*COMMAND, "up", *arguments])
        wait_until(lambda: self._description_path.exists() or self.process.poll() is not None, "cluster.json", 300)
        assert self.process.poll() is None, f"`up` exited with code {self.process.returncode}"
        self.endpoints = json.loads(self._description_path.read_text())["endpoints"]
        self.url = self.endpoints[0]
        self.config = load_config(self.data_directory / "config" / "controller-0.toml")

    def stop(self):
        self.process.terminate()
        try:
            self.process.wait(60)
        finally:
            self.process.kill()

    def get_nodes(self, role=None):
        nodes = json.loads(self._description_path.read_text())["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def get_node(self, name):
        return next(node for node in self.get_nodes() if node["name"] == name)

    def signal_node(self, name, signal_number):
        os.killpg(self.get_node(name)["pid"], signal_number)

    def run_command(self, *arguments):
        result = run_cli(*arguments, "--url", self.url, "--json")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

"""Nodes from `coengage init` and `coengage node`, restarted after an exit as a service manager would."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys

import tomli_w

from coengage.cli.node_files import override_config
from coengage.config import load_config
from tests.faults.dataset import CONFIGS
from tests.faults.recorder import read_time

_COMMAND = [sys.executable, "-m", "coengage"]
_RESTART_DELAY = 1
_STOP_TIMEOUT = 90  # systemd's default.


class Node:
    def __init__(self, deployment, config_path, log_directory):
        self.deployment = deployment
        self.name, self.role = config_path.stem, config_path.stem.partition("-")[0]
        self.config_path, self.config = config_path, load_config(config_path)
        self.host, self.data_directory = self.config.node.host, self.config.node.data_directory
        self.zone = self.config.node.zone
        self.command = [*_COMMAND, "node", self.role, "--config", config_path, "--supervised"]
        self.process = self.environment = None
        self.event_delay_path = log_directory / f"{self.name}.delay"  # See patched_server.py.
        self.exit_times = []  # Of the exits that no fault has requested.
        self._log_path = log_directory / f"{self.name}.log"

    def start_process(self):
        with self._log_path.open("ab") as log:
            self.process = subprocess.Popen(
                self.command, stdin=subprocess.PIPE, stderr=log, env=self.environment, start_new_session=True
            )

    def send_signal(self, signal_number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal_number)

    async def terminate_process(self):
        process, self.process = self.process, None
        process.terminate()
        with process:
            await asyncio.to_thread(process.wait, _STOP_TIMEOUT)

    def kill_process(self):
        if self.process:
            self.send_signal(signal.SIGKILL)
            self.process.communicate()
            self.process = None


class Deployment:
    """`hosts` maps each of `init`'s role options to a list of hosts."""

    def __init__(self, directory, hosts, first_port, config_name="flag", settings=None):
        settings_path, config_directory = directory / "settings.toml", directory / "config"
        settings = settings or CONFIGS[config_name] | {"node": {"threads": 2}}
        if config_name == "archive":
            (directory / "archive").mkdir()
            settings["log"] = {"archive": str(directory / "archive")}
        settings_path.write_text(tomli_w.dumps(settings))
        options = {"output-directory": config_directory, "data-directory": directory / "data", "config": settings_path}
        options |= {"port": first_port, "internal-port": first_port + 10}
        options |= {option: ",".join(values) for option, values in hosts.items()}
        arguments = [f"--{name}={value}" for name, value in options.items()]
        subprocess.run([*_COMMAND, "init", "--no-public-tls", *arguments], check=True, capture_output=True)
        self.config_directory = config_directory
        paths = sorted(config_directory.glob("hosts/*/*.toml"), key=lambda path: path.name)
        self.nodes = [Node(self, path, directory) for path in paths]
        self.config = override_config(self.nodes[0].config, **settings)  # A node's file has only its role's settings.
        self.endpoints = [f"http://{node.host}:{node.config.node.http_port}" for node in self.get_nodes("server")]
        self.api_key = self.get_nodes("server")[0].config.security.api_keys["admin"][0]
        self.has_swaps = False  # See `swaps.force_swaps`.

    @property
    def restarted_names(self):
        return [node.name for node in self.nodes for _ in node.exit_times]

    def get_nodes(self, role):
        return [node for node in self.nodes if node.role == role]

    async def add_storage_node(self, host, environment=None):
        """Start a node that waits for `coengage storage add` or `replace`."""
        command = [*_COMMAND, "init", "--output-directory", self.config_directory, "--storage", host]
        await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True)
        path = max((self.config_directory / "hosts" / host).glob("storage-*.toml"), key=os.path.getmtime)
        self.nodes.append(node := Node(self, path, self.config_directory.parent))
        node.environment = environment
        node.start_process()
        return node

    def get_zone_nodes(self, zone):
        return [node for node in self.nodes if node.zone == zone]

    def patch_servers(self, **variables):
        """Start the servers through patched_server.py, with the environment `variables`."""
        for node in self.get_nodes("server"):
            node.command[node.command.index("-m") + 1] = "tests.faults.patched_server"
            texts = {name: str(value) for name, value in variables.items()}
            node.environment = {**(node.environment or os.environ), **texts}
            node.environment["EVENT_DELAY_PATH"] = str(node.event_delay_path)

    @contextlib.asynccontextmanager
    async def run_nodes(self):
        supervisor = asyncio.create_task(self._restart_exited_nodes())
        try:
            for node in self.nodes:
                node.start_process()
            yield
        finally:
            supervisor.cancel()
            for node in self.nodes:
                node.kill_process()

    async def _restart_exited_nodes(self):
        while True:
            await asyncio.sleep(_RESTART_DELAY)
            for node in self.nodes:
                if node.process and node.process.poll() is not None:
                    node.exit_times.append(read_time())
                    node.kill_process()
                    node.start_process()

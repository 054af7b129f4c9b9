import asyncio
import contextlib
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest

from coengage import Client, UnavailableError
from coengage.cli.node_files import override_config, write_config
from coengage.config import load_config
from coengage.config.usage import describe_unused_settings
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import list_nodes
from tests.support.cluster import COMMAND, run_cli
from tests.support.waiting import wait_until

HOST = "127.0.0.1"
ROLE_ARGUMENTS = ["--storage", ",".join([HOST] * 3), "--servers", f"{HOST},{HOST}"]
ROLE_ARGUMENTS += ["--controllers", HOST, "--workers", HOST]


@pytest.mark.parametrize(
    ("hosts", "is_refused"), [("a,a,b", True), ("a,a,a", True), ("a,b,a,c,a", True), ("a,a,b,b,c", False), ("a", False)]
)
def test_storage_majority_on_one_of_several_hosts_is_refused(tmp_path, hosts, is_refused):
    roles = ["--storage", hosts, "--servers", "s,t", "--controllers", "a", "--workers", "a"]
    result = run_cli("init", "--output-directory", tmp_path / "cluster", *roles)
    assert (result.returncode != 0) == ("losing that machine" in result.stderr) == is_refused


def test_second_run_adds_nodes_with_the_same_secrets(tmp_path):
    assert run_cli("init", "--output-directory", tmp_path, *ROLE_ARGUMENTS).returncode == 0
    contents = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
    assert all(path.stat().st_mode & 0o077 == 0 for path in contents)
    assert run_cli("init", "--output-directory", tmp_path, "--servers", f"{HOST},new.example").returncode == 0
    assert all(path.read_bytes() == content for path, content in contents.items())

    configs = {path.stem: load_config(path) for path in tmp_path.glob("hosts/*/*.toml")}
    assert len({config.node.address for config in configs.values()}) == 9
    assert configs["server-3"].cluster.storage_nodes == tuple(
        configs[f"storage-{index}"].node.address for index in range(3)
    )
    assert [configs[f"server-{index}"].node.http_port for index in range(4)] == [8400, 8401, 8402, 8400]
    assert [configs[f"server-{index}"].serving.processes for index in range(4)] == [1, 1, 1, None]
    assert configs["server-3"].security.secrets_directory == tmp_path / "hosts/new.example/secrets"
    assert configs["server-3"].security.api_keys == configs["server-0"].security.api_keys != {}
    assert configs["worker-0"].security.api_keys == {}
    assert all(config.security.encrypt_data for config in configs.values())
    assert is_trusted(configs["server-3"].security, tmp_path / "public-authority.pem", "new.example")


def test_a_zone_applies_to_all_nodes_of_its_host(tmp_path):
    roles = ["--storage", "a@east,b@west,c", "--servers", "a,c", "--controllers", "b@west", "--workers", "a"]
    assert run_cli("init", "--output-directory", tmp_path, *roles).returncode == 0
    assert "two zones: east and west" in run_cli("init", "--output-directory", tmp_path, "--servers", "a@west").stderr
    assert "optionally with @ZONE" in run_cli("init", "--output-directory", tmp_path, "--servers", "d@").stderr
    assert run_cli("init", "--output-directory", tmp_path, "--servers", "b,d@north").returncode == 0
    configs = [load_config(path) for path in tmp_path.glob("hosts/*/*.toml")]
    zones = {(config.node.host, config.node.zone) for config in configs}
    assert len(configs) == 9 and zones == {("a", "east"), ("b", "west"), ("c", None), ("d", "north")}
    assert configs[0].cluster.storage_nodes == ("a:8500", "b:8500", "c:8500")


def test_each_node_gets_only_the_settings_that_its_role_reads(tmp_path):
    settings = 'serving = {shards = 1, pool_max_lag = "2s"}\nbuild.history_window = "7d"\nlog.retention = "9d"'
    (path := tmp_path / "settings.toml").write_text(settings)
    assert run_cli("init", "--output-directory", tmp_path, *ROLE_ARGUMENTS, "--config", path).returncode == 0
    configs = {path.stem.partition("-")[0]: load_config(path) for path in tmp_path.glob("hosts/*/*.toml")}
    assert [describe_unused_settings(config, role) for role, config in configs.items()] == [[]] * 4
    assert configs["controller"].log.retention == 9 * 86400 and configs["controller"].serving.shards == 1
    assert configs["storage"].serving.pool_max_lag == configs["server"].serving.pool_max_lag == 2


def create_strict_context(ca_file):
    context = ssl.create_default_context(cafile=ca_file)
    context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default since Python 3.13.
    return context


def is_trusted(security, ca_file, host):
    """Return whether a client of `host` accepts the server's certificate, over a socket pair."""
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(security.tls_certificate, security.tls_key)
    server_socket, client_socket = socket.socketpair()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(lambda: server_context.wrap_socket(server_socket, server_side=True).close())
        try:
            create_strict_context(ca_file).wrap_socket(client_socket, server_hostname=host).close()
        except ssl.SSLCertVerificationError:
            return False
    return True


def test_public_certificate_has_only_the_given_names_and_no_host_gets_the_authority(tmp_path):
    assert (
        run_cli("init", "--output-directory", tmp_path, *ROLE_ARGUMENTS, "--public-names", "a.example").returncode == 0
    )
    security, ca_file = (
        load_config(tmp_path / "hosts" / HOST / "server-0.toml").security,
        tmp_path / "public-authority.pem",
    )
    assert [is_trusted(security, ca_file, host) for host in (HOST, "a.example", "b.example")] == [True, True, False]
    assert list((tmp_path / "hosts").rglob("public-authority*")) == []


@pytest.mark.parametrize(
    ("options", "settings", "certificate", "encrypt_data"),
    [
        (["--no-public-tls"], "", None, True),
        ([], "security = {tls_certificate = 'own.pem', encrypt_data = false}", Path("own.pem"), False),
    ],
)
def test_explicit_security_settings_also_apply_to_added_servers(tmp_path, options, settings, certificate, encrypt_data):
    (tmp_path / "base.toml").write_text(settings)
    for arguments in ([*ROLE_ARGUMENTS, *options, "--config", tmp_path / "base.toml"], ["--servers", HOST]):
        assert run_cli("init", "--output-directory", tmp_path, *arguments).returncode == 0
    sections = [load_config(path).security for path in tmp_path.glob("hosts/*/server-*.toml")]
    assert [(section.tls_certificate, section.encrypt_data) for section in sections] == [
        (certificate, encrypt_data)
    ] * 3


@pytest.mark.parametrize("arguments", [ROLE_ARGUMENTS[2:], [*ROLE_ARGUMENTS, "--workers", "../a"]])
def test_invalid_arguments_write_nothing(tmp_path, arguments):
    result = run_cli("init", "--output-directory", tmp_path, *arguments)
    assert result.returncode != 0 and result.stderr.count("\n") == 1
    assert list(tmp_path.iterdir()) == []


class Deployment:
    """Nodes with credentials, operated as docs/operations.md describes."""

    def __init__(self, directory, first_port):
        self.directory, self.processes = directory / "config", {}
        (directory / "base.toml").write_text("node.threads = 2")
        arguments = ["--data-directory", directory / "data", "--config", directory / "base.toml"]
        self.add_nodes(*arguments, "--port", first_port, "--internal-port", first_port + 10, *ROLE_ARGUMENTS)
        self.api_key = load_config(self.directory / "cluster.toml").security.api_keys["admin"][0]
        self.ca_file = self.directory / "public-authority.pem"
        self.urls = [f"https://{HOST}:{first_port + index}" for index in range(2)]

    def add_nodes(self, *arguments):
        assert run_cli("init", "--output-directory", self.directory, *arguments).returncode == 0
        for path in self.directory.glob("hosts/*/*.toml"):
            if path.stem not in self.processes:
                self.start_node(path.stem)

    def get_config_path(self, name):
        return self.directory / "hosts" / HOST / f"{name}.toml"

    def start_node(self, name):
        arguments = ["node", name.partition("-")[0], "--config", self.get_config_path(name)]
        self.processes[name] = subprocess.Popen([*COMMAND, *arguments])

    def stop_node(self, name):
        self.processes[name].terminate()
        assert self.processes.pop(name).wait(30) == 0, name

    def restart_node(self, name):
        self.stop_node(name)
        stopped_at = time.time()
        self.start_node(name)
        self.wait_for_node(name, stopped_at)

    def wait_for_node(self, name, started_after=0):
        config = load_config(self.get_config_path(name))

        async def is_ready():
            with contextlib.suppress(UnavailableError, httpx.TransportError):
                if name.startswith("server"):
                    url, context = f"https://{HOST}:{config.node.http_port}/readyz", create_strict_context(self.ca_file)
                    return httpx.get(url, verify=context, trust_env=False).is_success
                async with EtcdClient(config) as etcd:
                    return any(node.name == name and node.started_at > started_after for node in await list_nodes(etcd))

        wait_until(lambda: asyncio.run(is_ready()), name, 300)

    def build_version(self):
        result = run_cli("build", "--url", ",".join(self.urls), "--api-key", self.api_key, "--ca-file", self.ca_file)
        assert result.returncode == 0, result.stderr


@pytest.fixture
def deployment(tmp_path, first_port):
    deployment = Deployment(tmp_path, first_port)
    yield deployment
    for process in deployment.processes.values():
        process.terminate()
    for process in deployment.processes.values():
        process.wait(30)


def test_resizing_and_a_rolling_restart_fail_no_request(deployment):
    events = [{"user_id": user, "item_id": item, "timestamp": 1_700_000_000_000} for user, item in ["ax", "ay", "bx"]]
    is_finished = threading.Event()

    def send_first_events():
        with contextlib.suppress(UnavailableError):
            return client.send_events(events)

    def send_requests():
        versions = []
        while not is_finished.wait(0.02):
            client.send_events(events)
            result = client.recommend("b")
            assert result.items == ["y"]
            versions.append(result.version)
        return versions

    with (
        Client(deployment.urls, api_key=deployment.api_key, ca_file=deployment.ca_file) as client,
        ThreadPoolExecutor(1) as executor,
    ):
        wait_until(send_first_events, "ingest", 120)
        deployment.build_version()
        load = executor.submit(send_requests)
        try:
            deployment.add_nodes("--servers", HOST, "--workers", HOST)
            deployment.wait_for_node("server-2")
            deployment.stop_node("worker-0")
            path = deployment.get_config_path("controller-0")
            write_config(path, override_config(load_config(path), serving={"shards": 1}))
            deployment.restart_node("controller-0")
            deployment.build_version()
            deployment.stop_node("server-2")
            for name in sorted(deployment.processes):
                deployment.restart_node(name)
        finally:
            is_finished.set()
        versions = load.result()
    assert versions == sorted(versions) and versions[0] < versions[-1]

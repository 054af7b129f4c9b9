"""Real storage node processes that a test starts, kills and pauses."""

import shutil
import signal
import socket

import pytest

from coengage.cli.local_cluster.process import NodeProcess
from coengage.cli.node_files import override_config
from coengage.config import parse_config
from coengage.config.cluster import PORTS_PER_NODE
from coengage.etcd.client import EtcdClient
from coengage.log.metadata.status import read_storage_health
from coengage.roles.storage.etcd_binary import find_etcd
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.transport.files.client import FileClient
from tests.support.etcd import run_coroutine
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until


class StorageCluster:
    """`config` holds further TOML values for all nodes. A killed node stays down until `start_node`."""

    def __init__(self, directory, node_count=3, config=None):
        self._directory, self._node_count, self._values = directory, node_count, config or {}
        self._ports = reserve_ports()
        self.nodes = []

    def __enter__(self):
        first_port = self._ports.__enter__()
        ports = [first_port + PORTS_PER_NODE * index for index in range(self._node_count)]
        base = parse_config(self._values)
        addresses = [f"{base.node.host}:{port}" for port in ports]
        self.config = override_config(
            base, cluster={"storage_nodes": addresses, "bootstrap_until": "9999-01-01T00:00Z"}
        )
        try:
            find_etcd(self.config)
            for index, port in enumerate(ports):
                node = {"name": f"storage-{index}", "port": port, "data_directory": self.get_data_directory(index)}
                self.nodes.append(NodeProcess("storage", override_config(self.config, node=node), self._directory))
                self.start_node(index)
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()
            print(node.log_path.read_text(errors="replace")[-3000:])
        self._ports.__exit__(None, None, None)

    def get_data_directory(self, index):
        return self._directory / f"storage-{index}"

    def start_node(self, index):
        self.nodes[index].start()

    def kill_node(self, index):
        self.nodes[index].kill()

    def pause_node(self, index):
        self.nodes[index].signal_group(signal.SIGSTOP)

    def resume_node(self, index):
        self.nodes[index].signal_group(signal.SIGCONT)

    def wait_until_listening(self, index):
        def is_listening():
            with socket.socket() as connection:
                return connection.connect_ex((node.host, node.port)) == 0

        node = self.nodes[index].config.node
        wait_until(is_listening, f"the port of {node.name}", 60)

    def count_log_entries(self, text, indexes=None):
        return sum(self.nodes[index].log_path.read_text().count(text) for index in indexes or range(len(self.nodes)))

    def read_health(self, index):
        async def read_node_health():
            async with FileClient(self.config) as files:
                return (await read_storage_health(files, {address: 5}))[address]

        address = self.config.cluster.storage_nodes[index]
        return run_coroutine(read_node_health())

    def wait_for_health(self, index, predicate, description):
        def is_satisfied():
            for node in self.nodes:
                assert node.process.poll() != 1, node.log_path.read_text()[-3000:]
            return (health := self.read_health(index)) and predicate(health)

        wait_until(is_satisfied, description, 90)

    def wait_for_outage(self, index, awaited_name):
        self.wait_for_health(
            index, lambda health: awaited_name in (health.outage_reason or ""), f"the wait for {awaited_name}"
        )

    def wait_for_exclusion(self, excluded_indexes):
        def is_known_everywhere():
            nodes = (node for index, node in enumerate(self.nodes) if index not in excluded_indexes)
            return all(EtcdDisk(node.config).record.excluded == set(excluded_indexes) for node in nodes)

        wait_until(is_known_everywhere, f"the exclusion of {excluded_indexes}", 90)

    def restart_nodes(self, indexes):
        for index in indexes:
            self.kill_node(index)
        for index in indexes:
            self.start_node(index)

    def wait_until_ready(self):
        """Wait until every started node has caught up, and its member answers linearizable reads."""

        async def read_from_member(index):
            async with connect_to_member(self, index) as member:
                await member.get("/", timeout=90)

        for index, node in enumerate(self.nodes):
            if node.process.poll() != -signal.SIGKILL:
                self.wait_for_health(index, lambda health: not health.pending_step, f"the catch-up of node {index}")
                run_coroutine(read_from_member(index))


def connect_to_member(cluster, index):
    return EtcdClient(cluster.config, [cluster.config.cluster.storage_nodes[index]])


async def read_values(cluster, indexes):
    values = []
    for index in indexes:
        async with connect_to_member(cluster, index) as member:
            values.append((await member.get("/key", timeout=60)).value)
    return values


def save_disk(cluster, index):
    directory = cluster.get_data_directory(index)
    cluster.kill_node(index)
    shutil.copytree(directory, directory.with_suffix(".old"), symlinks=True)
    cluster.start_node(index)
    cluster.wait_until_ready()


def restore_old_disk(directory):
    shutil.rmtree(directory)
    directory.with_suffix(".old").rename(directory)


@pytest.fixture
def storage_cluster(tmp_path):
    with StorageCluster(tmp_path / "storage") as cluster:
        yield cluster

"""Real storage node processes that a test starts, kills and pauses."""

import functools
import shutil
import signal
import socket

import pytest

from coengage.cli.local_cluster.process import NodeProcess
from coengage.cli.node_files import override_config
from coengage.config import parse_config
from coengage.config.cluster import PORTS_PER_NODE
from coengage.core.directory_owner import read_owner
from coengage.etcd.client import EtcdClient
from coengage.roles.storage.etcd_binary import find_etcd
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

    def wait_for_checkpoint(self, index, value):
        path = self.get_data_directory(index) / "etcd/member/checkpoint"
        wait_until(lambda: path.exists() and value in path.read_bytes(), f"a checkpoint with {value=}", 60)

    def wait_until_ready(self):
        """Wait until the etcd member of every started node answers linearizable reads."""

        async def read_from_all_members():
            for node in self.nodes:
                if node.process.poll() != -signal.SIGKILL:
                    async with EtcdClient(self.config, [node.config.node.address]) as member:
                        await member.get("/", timeout=90)
                    wait_until(functools.partial(read_owner, node.config.node.data_directory), "the cluster ID")

        run_coroutine(read_from_all_members())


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

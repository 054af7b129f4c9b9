"""Version reconcilers and a switch driver in this process, with real etcd, file services and disks."""

import asyncio
import contextlib
import itertools
import time
from dataclasses import replace
from functools import partial

from coengage.config.cluster import PORTS_PER_NODE, NodeConfig
from coengage.core.memory_division import divide_memory
from coengage.etcd.membership import Registration
from coengage.index.shard_files import ShardFiles
from coengage.publication.store import encode_manifest
from coengage.roles.controller.leadership import acquire_leadership
from coengage.roles.controller.retraction_check import is_cut_retracted
from coengage.roles.controller.switch_driver import SwitchDriver
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.reconciler import VersionReconciler
from coengage.roles.server.versions.state import SharedServingState
from coengage.transport.cluster_clock import ClockService, ClusterClock
from coengage.transport.files.client import FileClient
from coengage.transport.files.service import FileService
from coengage.transport.transfers.service import TransferService
from tests.support.publication_simulation import create_graph
from tests.support.serving_files import generate_graph, write_graph


def create_node_config(config, directory, name, port):
    return config.model_copy(update={"node": NodeConfig(name=name, port=port, data_directory=directory / name)})


class RecordingHost:
    """A VersionHost that records what is loaded, and whose replay can be delayed."""

    def __init__(self):
        self.shards, self.routes, self.files = {}, {}, {}
        self.replay_allowed = asyncio.Event()
        self.replay_allowed.set()

    async def load(self, version, manifest, shard, image_path):
        self.files[version] = ShardFiles(manifest, shard, image_path)
        self.shards[version] = shard

    async def replay(self, version):
        await self.replay_allowed.wait()

    async def wait_until_current(self, version):
        pass

    async def unload(self, version):
        del self.shards[version]
        self.files[version] = None  # This ends the mapping.

    async def hand_over_subscribers(self, version):
        pass

    async def release_live_state(self, image_path):
        pass

    def set_routes(self, routes):
        self.routes = routes


class ServerNode:
    def __init__(self, config, etcd, files, graph_bytes):
        self.directory = config.node.data_directory / "files"
        self.directory.mkdir(parents=True, exist_ok=True)
        self.host = RecordingHost()
        self.shared = SharedServingState(config.node.data_directory / "state", create=True)
        self.pacer = Pacer(lambda: 0, 1)
        allocator = SharedFileAllocator(self.pacer, config.build.refresh_interval)
        memory = divide_memory(16 << 30, 0)._replace(graph_bytes=graph_bytes)
        self.reconciler = VersionReconciler(
            config, etcd, files, self.directory, self.host, self.shared, self.pacer, allocator, memory
        )
        self.task = asyncio.create_task(self.run(config, etcd))

    async def run(self, config, etcd):
        async with FileService(config, self.directory), asyncio.TaskGroup() as tasks:
            tasks.create_task(Registration(etcd, config, "server").run())
            await self.reconciler.run()


async def cancel_task(task):
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


class PublicationCluster(contextlib.AsyncExitStack):
    def __init__(self, config, etcd, directory, first_port):
        super().__init__()
        self.config, self.etcd, self.directory = config, etcd, directory
        self.clock_service = ClockService()
        self.ports = itertools.count(first_port, PORTS_PER_NODE)
        self.worker_config = create_node_config(config, directory, "worker", next(self.ports))

    async def __aenter__(self):
        self.files = await self.enter_async_context(FileClient(self.config))
        worker = await self.enter_async_context(FileService(self.worker_config, self.directory / "worker"))
        await self.enter_async_context(TransferService(self.worker_config, worker.store))
        storage_port = int(self.config.cluster.storage_nodes[0].rpartition(":")[2])
        storage_config = create_node_config(self.config, self.directory, "storage", storage_port)
        storage_service = FileService(storage_config, self.directory / "storage")
        storage_service.application.add_routes([self.clock_service.route])
        await self.enter_async_context(storage_service)
        self.leadership = leadership = await self.enter_async_context(acquire_leadership(self.etcd, "controller"))
        self.push_async_callback(cancel_task, asyncio.create_task(leadership.renew_lease()))
        check = partial(is_cut_retracted, self.config, self.etcd, self.files)
        self.loop = SwitchDriver(leadership, ClusterClock(self.config, self.files), check)
        self.push_async_callback(cancel_task, task := asyncio.create_task(self.loop.run()))
        self.controller_task = task
        return self

    def start_server(self, name, etcd=None, graph_bytes=8 << 30):
        config = create_node_config(self.config, self.directory, name, next(self.ports))
        server = ServerNode(config, etcd or self.etcd, self.files, graph_bytes)
        self.push_async_callback(cancel_task, server.task)
        return server

    async def store_graph(self, build_id, shard_count=2, age=0, edit_manifest=lambda manifest: manifest):
        """Write a graph to the worker and its manifest to etcd, and return its summary."""
        # In a thread, because the leader's lease must be renewed while kernels compile.
        manifest = await asyncio.to_thread(
            lambda: write_graph(generate_graph(0, 20, 30), self.directory / "worker", shard_count, build_id=build_id)
        )
        manifest = edit_manifest(manifest)
        for files in [manifest.common_files, *manifest.shard_files]:
            files[:] = [replace(file, addresses=(self.worker_config.node.address,)) for file in files]
        await self.etcd.txn([], encode_manifest(manifest))
        return create_graph(build_id, shard_count, int((time.time() - age) * 1000))

    async def publish_graph(self, build_id, **options):
        """Store and publish a graph, and return its version."""
        async with asyncio.timeout(120):  # No other controller takes over if this one loses its lease.
            await self.loop.publish_graph(await self.store_graph(build_id, **options))
        return self.loop.publication.current.version

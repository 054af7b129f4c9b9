"""A server's ingest process: saves the writes that request processes pass to it, until its control channel closes."""

import gc
import socket
import sys
from contextlib import AsyncExitStack
from pathlib import Path

from coengage.config import Config
from coengage.core.buffer_sizes import choose_buffer_sizes
from coengage.core.heap import configure_allocators, trim_heap_periodically
from coengage.core.identity import ClusterIdentity, process_membership
from coengage.core.logging import configure_logging
from coengage.core.resources import read_memory_limit
from coengage.core.tasks import start_task
from coengage.etcd.client import EtcdClient
from coengage.log.metadata.storage_set import follow_storage_set
from coengage.log.write.committer import load_segment_kernels
from coengage.log.write.writer import LogWriter
from coengage.roles.server.app.context import IngestContext
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.app.storage_outage import StorageOutageCheck
from coengage.roles.server.http.event_bodies import decode_json_bodies
from coengage.roles.server.http.route import RouteTable
from coengage.roles.server.ingest.channel import accept_connections
from coengage.roles.server.ingest.service import IngestService
from coengage.roles.server.processes.control_channel import ControlChannel, run_child_process
from coengage.roles.server.runtime.metrics import INGEST_ROW, SharedMetrics
from coengage.transport.files.client import FileClient


class IngestProcess:
    """The main process calls the public methods through the control channel."""

    def __init__(self) -> None:
        methods = self.start_serving, self.run_membership, self.answer_ping
        self.channel = ControlChannel({method.__name__: method for method in methods})
        self._stack = AsyncExitStack()

    async def start_serving(self, config: Config, metrics_path: Path, connector_descriptor: int) -> None:
        configure_logging(config.node.name)
        process_membership.is_joining = True
        load_segment_kernels()
        decode_json_bodies([], tuple(config.events.weights))
        gc.freeze()
        metrics = SharedMetrics(metrics_path, INGEST_ROW)
        metrics.register_process()
        etcd = await self._stack.enter_async_context(EtcdClient(config))
        files = await self._stack.enter_async_context(FileClient(config))
        context = IngestContext(config, await self._stack.enter_async_context(LogWriter(config, etcd, files)))
        find_cause = StorageOutageCheck(config.cluster, files).find_cause
        buffer_sizes = choose_buffer_sizes(config.serving.compute_memory_limit(read_memory_limit()))
        service = IngestService(RouteTable(ROUTES), context, metrics, find_cause, buffer_sizes.body_bytes)
        accept_connections(socket.socket(fileno=connector_descriptor), service.handle_write)
        start_task(trim_heap_periodically())
        start_task(follow_storage_set(config, saves_set=False))

    async def run_membership(self, identity: ClusterIdentity) -> bool:
        """Join the cluster, and return True once etcd's responses show that the whole server must restart."""
        process_membership.identity, process_membership.is_joining = identity, False
        return await process_membership.is_restart_requested.wait()

    async def answer_ping(self) -> bool:
        return True


if __name__ == "__main__":
    configure_allocators()
    sys.setswitchinterval(0.001)  # The event loop waits this long for a decoder's GIL after each system call.
    gc.set_threshold(20_000)  # The objects of a batch live until its commit, and would be scanned several times.
    run_child_process(lambda: IngestProcess().channel)

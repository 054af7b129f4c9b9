"""The storage role: an etcd member, and a file service for the log's segments."""

import asyncio
import functools
import gc
import sys

from coengage.cluster.clock import ClockService
from coengage.cluster.etcd import EtcdClient
from coengage.cluster.etcd_member import EtcdMember
from coengage.cluster.file_service import FileService
from coengage.cluster.membership import Registration
from coengage.core.config import Config
from coengage.log.local_files import StorageFileClient
from coengage.log.salvage_queue import SalvageQueue
from coengage.log.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY
from coengage.log.storage_routes import add_log_routes


async def run_node(config: Config) -> None:
    sys.setswitchinterval(0.001)  # The relay waits this long for a merge's GIL after each system call.
    gc.freeze()
    merged_directory = config.log.merged_directory
    mounts = {MERGED_DIRECTORY: merged_directory / config.node.name} if merged_directory else {}
    service = FileService(config, config.node.data_directory / "files", mounts)
    # Unmerged segments, new or repaired, leave space for the merges that free the disk.
    service.store.extra_reserved_bytes[WRITTEN_DIRECTORY] = config.node.reserved_disk_mib << 20
    async with EtcdClient(config) as etcd, StorageFileClient(config, service.store) as files:
        salvage_queue = SalvageQueue(config, service.store)
        member = EtcdMember(config, etcd, salvage_queue)
        service.select_deletable = functools.partial(salvage_queue.select_deletable, member.fork_registry)
        service.application.add_routes([*member.routes, ClockService().route])
        add_log_routes(service, config, etcd, files)
        async with service, asyncio.TaskGroup() as tasks:
            tasks.create_task(member.run())
            await member.is_ready.wait()
            tasks.create_task(salvage_queue.run(etcd, files))
            await Registration(etcd, config, "storage").run()
